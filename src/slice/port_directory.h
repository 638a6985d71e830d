#pragma once

#include <optional>
#include <vector>

#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_set.h"
#include "slice/referral.h"

namespace shardnat::slice {

// What a slice that is short of ports knows about the ports of the other active slices. The reports
// are only hints: a target applies its own rules to each flow. In a large cluster it queries a few
// slices with many free ports in every round, and the others in turn.
class PortDirectory {
 public:
  explicit PortDirectory(SliceContext& context) : context_(context) {}

  // Must be called after each change of the context's map, which must not be null.
  void HandleMapChange();
  void HandleReport(Time now, SliceId source, const proto::PortReport& report);
  // `slice` has had no port for `flow`.
  void RecordShortage(SliceId slice, const packet::FlowKey& flow);
  // Sends queries while the slice `is_short` or has recently called RecordDemand(). Returns the
  // time of the next call.
  Time Poll(Time now, bool is_short);

  // A flow of `tenant` has found no port on this slice.
  void RecordDemand(Time now, TenantId tenant);
  // Returns one of the slices with the most free ports, and for the flows between two hosts the
  // same one while it remains among those. If all that answer lack a port for `flow`, returns one
  // that has not answered or has no buddy. Returns nullopt if every slice lacks a port.
  std::optional<SliceId> ChooseTarget(Time now, const packet::FlowKey& flow) const;

 private:
  struct Peer {
    SliceId id{};
    Time expiry_time = Time::min();  // Of the members that come from its last report.
    bool is_preferred = false;       // It gets every query.
    uint32_t free_port_count = 0;
    bool has_buddy = false;
    absl::flat_hash_set<TenantId> tenants_over_share;
    // Since the last query. Ports can be in quarantine towards only one remote endpoint.
    absl::flat_hash_set<std::pair<TenantId, Endpoint>> shortages;
  };

  Peer* FindPeer(SliceId id);
  // The free ports of `peer`: 0 if it has none for `flow`, and 1 if it may be unable to tell.
  uint64_t EstimateFreePorts(Time now, const Peer& peer, const packet::FlowKey& flow) const;
  bool AreQueriedInTurn() const;
  // Returns how many peers are now preferred.
  size_t UpdatePreferences(Time now);

  SliceContext& context_;
  std::vector<Peer> peers_;                      // Sorted by id.
  absl::btree_set<TenantId> demanding_tenants_;  // Since the last query.
  Time demand_end_time_ = Time::min();
  size_t last_turn_ = ToNumber(context_.id);  // Modulo their number, an index of `peers_`.
  Time next_query_time_ = Time::min();
};

}  // namespace shardnat::slice
