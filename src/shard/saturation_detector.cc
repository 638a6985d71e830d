#include "shard/saturation_detector.h"

#include <algorithm>
#include <utility>

namespace shardnat::shard {
namespace {

constexpr int kRetryGrowthFactor = 10;

bool SharesFailureDomain(const store::ClusterState& state, ShardId first, ShardId second) {
  const store::ShardRegistration* left = state.registrations.Find(first);
  const store::ShardRegistration* right = state.registrations.Find(second);
  return first == second || (left != nullptr && right != nullptr && !left->failure_domain.empty() &&
                             left->failure_domain == right->failure_domain);
}

}  // namespace

void SaturationDetector::HandleClusterChange(Time now, const store::ClusterState& previous,
                                             const store::ClusterState& current) {
  current.slices.VisitChangesSince(
      previous.slices, [&](const store::SliceRecord* before, const store::SliceRecord* after) {
        if (before != nullptr && after != nullptr && before->owner.shard != after->owner.shard &&
            SharesFailureDomain(current, self_, after->owner.shard)) {
          move_time_ = now;
        }
      });
}

void SaturationDetector::RecordPaths(Time now, Paths paths, bool has_full_queue) {
  fault_start_time_ =
      paths == Paths::kHealthy || has_full_queue ? kNever : std::min(fault_start_time_, now);
  if (paths != Paths::kDegraded) {
    bypass_start_time_ = paths == Paths::kBypassed ? std::min(bypass_start_time_, now) : kNever;
  }
  if (paths != Paths::kHealthy) {
    if (std::exchange(degradation_time_, now) <= now - max_hold_down_) {
      episode_start_time_ = now;
      attribution_end_time_ = Time::min();
    }
    if (move_time_ > now - hold_down_) {
      attribution_end_time_ =
          move_time_ +
          std::max(max_hold_down_, kRetryGrowthFactor * (move_time_ - episode_start_time_));
    }
  }
  is_saturated_ = paths != Paths::kHealthy && now < attribution_end_time_ &&
                  std::min(bypass_start_time_, fault_start_time_) > now - hold_down_;
  if (paths == Paths::kCongested || (is_saturated_ && bypass_start_time_ == kNever)) {
    congestion_end_time_ = now + hold_down_;
  }
}

}  // namespace shardnat::shard
