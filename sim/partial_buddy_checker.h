#pragma once

#include <map>
#include <optional>

#include "sim/cluster.h"

namespace shardnat::sim {

// Checks what a slice record with a partial buddy promises:
//   - That buddy holds the session of each live flow that has started during its stream (P1, P4).
//   - It becomes the owner of the sessions, or a whole buddy, only with a whole table.
class PartialBuddyChecker {
 public:
  PartialBuddyChecker(World& world, const Cluster& cluster) : world_(world), cluster_(cluster) {}

  // Whether `record` names a running partial buddy whose snapshot has not ended.
  bool IsBuddyIncomplete(const store::SliceRecord& record) const;

  // Must be called for each new `record` of a slice.
  void ObserveRecord(const store::SliceRecord& previous, const store::SliceRecord& record);
  // Requires IsBuddyIncomplete(), and that `flow` is live and has an endpoint of that slice.
  void CheckFlow(const store::SliceRecord& record, const Flow& flow);

 private:
  // A new stream or process discards the partial table.
  struct TableIdentity {
    bool operator==(const TableIdentity&) const = default;

    store::ReplicaId replica;
    uint64_t run_number = 0;
    nat::TableId table{};
  };
  struct PartialTable {
    TableIdentity identity;
    Time start_time;  // It existed, and the record named its replica, from this time on.
  };

  // Returns null if the buddy has no replica of the slice.
  const slice::Slice* FindBuddySlice(const store::SliceRecord& record) const;
  Time UpdateStartTime(const store::SliceRecord& record);

  World& world_;
  const Cluster& cluster_;
  std::map<SliceId, PartialTable> tables_;
};

}  // namespace shardnat::sim
