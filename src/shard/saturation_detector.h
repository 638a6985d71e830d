#pragma once

#include "base/time.h"
#include "replication/settings.h"
#include "store/cluster_state.h"

namespace shardnat::shard {

// Tells paths that a shard's load has saturated from faulty ones. Both are slow or lossy, but only
// saturation follows the load. So degradation that starts after slices have moved to the shard's
// failure domain is attributed to that move. See journal/saturated-network.md.
class SaturationDetector {
 public:
  enum class Paths : uint8_t {
    kHealthy,
    kDegraded,
    kCongested,  // The routers find another shard degraded too.
    // The routers find no other shard degraded, and so send this one's packets to its buddies.
    kBypassed,
  };

  SaturationDetector(ShardId self, const replication::Settings& settings)
      : self_(self), hold_down_(settings.hold_down), max_hold_down_(settings.max_hold_down) {}

  void HandleClusterChange(Time now, const store::ClusterState& previous,
                           const store::ClusterState& current);
  // Must be called regularly, except while the shard is cut off. `has_full_queue`: a router sees a
  // queue overflow on its path.
  void RecordPaths(Time now, Paths paths, bool has_full_queue);

  // As of the last RecordPaths(). A fault can also start just after a move by chance. So it ends
  // once the paths have stayed degraded for `hold_down` while bypassed or without a full queue. It
  // also ends after `max_hold_down`, and then after ever longer times if the slices come back.
  bool IsSaturated() const { return is_saturated_; }
  // Whether load may have degraded the paths within `hold_down`. Other shards' verdicts change at
  // other times, so without that delay some shard would always seem to have room.
  bool IsCongested(Time now) const { return now < congestion_end_time_; }

 private:
  const ShardId self_;
  const Duration hold_down_;
  const Duration max_hold_down_;

  Time move_time_ = Time::min();  // When a slice last moved to this failure domain.
  // An episode of degradation ends with `max_hold_down` of health.
  Time episode_start_time_;
  Time degradation_time_ = Time::min();  // The latest.
  Time bypass_start_time_ = kNever;
  Time fault_start_time_ = kNever;  // Since when the paths are degraded without a full queue.
  Time attribution_end_time_ = Time::min();
  Time congestion_end_time_ = Time::min();
  bool is_saturated_ = false;
};

}  // namespace shardnat::shard
