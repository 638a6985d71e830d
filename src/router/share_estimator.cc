#include "router/share_estimator.h"

#include <algorithm>

namespace shardnat::router {
namespace {

constexpr Duration kDecayInterval = 100ms;
// Fewer frames do not tell a flood from a burst.
constexpr uint32_t kMinSampleFrameCount = 512;
// The average is taken over at most this many senders. Otherwise a flood with random source
// addresses would put every sender of two frames above the average.
constexpr size_t kMaxSenderCountInAverage = 1'024;

}  // namespace

Share ShareEstimator::CountFrame(Sender sender) {
  if (total_frame_count_ == kMaxFrameCount) HalveCounts();
  const uint32_t count = ++frame_counts_[sender];
  if (++total_frame_count_ < kMinSampleFrameCount) return Share::kBelowAverage;
  if (count > total_frame_count_ / 2) return Share::kMajority;
  const size_t sender_count = std::min(GetSenderCount(), kMaxSenderCountInAverage);
  return count * sender_count >= total_frame_count_ ? Share::kAtLeastAverage : Share::kBelowAverage;
}

double ShareEstimator::GetFraction(Sender sender) const {
  const auto entry = frame_counts_.find(sender);
  if (entry == frame_counts_.end()) return 0;
  return static_cast<double>(entry->second) / std::max(total_frame_count_, kMinSampleFrameCount);
}

void ShareEstimator::AdvanceTime(Time now) {
  for (; total_frame_count_ > 0 && now >= decay_time_; decay_time_ += kDecayInterval) HalveCounts();
  if (total_frame_count_ == 0) decay_time_ = now + kDecayInterval;
}

void ShareEstimator::HalveCounts() {
  total_frame_count_ = 0;
  for (auto& [sender, count] : frame_counts_) {
    count /= 2;
    total_frame_count_ += count;
  }
  absl::erase_if(frame_counts_, [](const auto& entry) { return entry.second == 0; });
}

}  // namespace shardnat::router
