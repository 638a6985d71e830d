#pragma once

#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/counters.h"
#include "packet/flow_key.h"
#include "slice/slice_status.h"

namespace shardnat::slice {

using TenantRefusals = absl::flat_hash_map<TenantId, Counters<Refusal>>;

// Counts refusals by reason, in total and for each tenant, and finds each tenant's most frequent
// sources of refusals in constant memory (the Space-Saving algorithm).
class RefusalStatistics {
 public:
  void RecordRefusal(const packet::FlowKey& flow, Refusal reason);

  const Counters<Refusal>& GetTotals() const { return totals_; }
  void AddTenantCounts(TenantRefusals& total) const;
  // The tenants with a refusal, in no particular order.
  std::vector<TenantId> ListTenants() const;
  // Sets the members of `status` that describe the refusals of `status.tenant`.
  void FillTenantStatus(TenantStatus& status) const;

 private:
  struct Candidate {
    RefusalSource source;
    uint64_t weight = 0;  // Its count plus the weight of the candidate that it replaced.
  };
  struct Tenant {
    Counters<Refusal> counts;
    std::vector<Candidate> candidates;
  };

  Counters<Refusal> totals_;
  absl::flat_hash_map<TenantId, Tenant> tenants_;
};

}  // namespace shardnat::slice
