#pragma once

#include <algorithm>

#include "router/share_estimator.h"
#include "wire/hold_queue.h"
#include "wire/link.h"

namespace shardnat::router {

// Chooses what a router worker drops for shards that cannot keep up.
class ShardCongestion {
 public:
  explicit ShardCongestion(size_t router_worker_count)
      : congestion_byte_count_(
            std::max(kMinCongestionByteCount, kShardQueueByteCount / router_worker_count)) {}

  bool IsCongested(const wire::Link& shard) const {
    return shard.IsPeerOverloaded() && shard.GetUnacknowledgedByteCount() > congestion_byte_count_;
  }
  bool ShouldShed(const wire::Link& shard, const wire::Frame& frame) {
    if (!IsCongested(shard) || !wire::HasPacket(frame.type)) return false;
    const bool is_severe =
        shard.GetUnacknowledgedByteCount() > kSevereCongestionFactor * congestion_byte_count_;
    return shares_.CountFrame({wire::GetAccount(frame)}) >=
           (is_severe ? Share::kAtLeastAverage : Share::kMajority);
  }
  // Call it at every poll.
  void AdvanceTime(Time now) { shares_.AdvanceTime(now); }

 private:
  // How much all router workers together queue at an overloaded shard worker before they drop a
  // flood. At kSevereCongestionFactor times as much they drop for every busy account. That is still
  // below the size of the shard's socket buffer, which would drop every tenant's packets alike.
  static constexpr size_t kShardQueueByteCount = size_t{8} << 20;
  static constexpr size_t kSevereCongestionFactor = 3;
  static constexpr size_t kMinCongestionByteCount = size_t{128} << 10;

  const size_t congestion_byte_count_;
  ShareEstimator shares_;
};

}  // namespace shardnat::router
