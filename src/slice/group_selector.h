#pragma once

#include <optional>
#include <tuple>

#include "absl/container/flat_hash_set.h"
#include "base/time.h"
#include "packet/flow_key.h"
#include "store/records.h"

namespace shardnat::slice {

// Chooses the address group to which a home refers a flow of a tenant with dedicated addresses.
class GroupSelector {
 public:
  // Returns the same group for the flows between two hosts while it has a port for them, and
  // nullopt if each group of the non-empty `addresses` has recently had none.
  std::optional<SliceId> ChooseGroup(Time now, const packet::FlowKey& flow,
                                     const store::TenantAddresses& addresses) const;
  // `group` has had no port for `flow` while its tenant had `addresses`.
  void RecordShortage(Time now, SliceId group, const packet::FlowKey& flow,
                      const store::TenantAddresses& addresses);

 private:
  // Ports can be in quarantine towards only one remote endpoint. The last is the generation.
  absl::flat_hash_set<std::tuple<SliceId, TenantId, Endpoint, uint64_t>> shortages_;
  Time expiry_time_ = Time::min();  // Of all shortages.
};

}  // namespace shardnat::slice
