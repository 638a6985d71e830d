#pragma once

#include "base/time.h"
#include "store/cluster_state.h"

namespace shardnat::replication {

// Tracks whether slices of other shards are away from their native shards. Their traffic then loads
// paths that were sized without it. See journal/saturated-network.md.
class DisplacementMonitor {
 public:
  void HandleClusterChange(Time now, const store::ClusterState& state, ShardId self);

  bool WasSliceDisplacedSince(Time time) const { return end_time_ >= time; }

 private:
  // The inputs of the last search.
  store::RecordTable<store::SliceRecord> slices_;
  placement::MapPointer map_;
  Time end_time_ = Time::min();  // kNever while a slice is displaced.
};

}  // namespace shardnat::replication
