#include "replication/displacement_monitor.h"

#include <algorithm>

#include "store/queries.h"

namespace shardnat::replication {

void DisplacementMonitor::HandleClusterChange(Time now, const store::ClusterState& state,
                                              ShardId self) {
  if (slices_.SharesStorageWith(state.slices) && map_ == state.map) return;
  slices_ = state.slices;
  map_ = state.map;
  end_time_ = std::min(end_time_, now);
  for (const auto& [id, record] : slices_) {
    if (!record.IsGroup() && record.native_shard != self &&
        record.native_shard != record.owner.shard && store::HoldsBuckets(state, id)) {
      end_time_ = kNever;
    }
  }
}

}  // namespace shardnat::replication
