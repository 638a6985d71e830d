#include "router/share_estimator.h"

#include <algorithm>

#include "base/mix_bits.h"

namespace shardnat::router {
namespace {

// All counts are halved when their sum reaches this value, and after each interval.
constexpr uint32_t kDecayFrameCount = 16'384;
constexpr Duration kDecayInterval = 100ms;
// Fewer frames do not tell a flood from a burst.
constexpr uint32_t kMinSampleFrameCount = 512;

}  // namespace

Share ShareEstimator::CountFrame(uint64_t account) {
  if (total_frame_count_ == kDecayFrameCount) HalveCounts();
  uint16_t& count = frame_counts_[GetIndex(account)];
  if (count++ == 0) ++active_account_count_;
  if (++total_frame_count_ < kMinSampleFrameCount) return Share::kBelowAverage;
  if (count > total_frame_count_ / 2) return Share::kMajority;
  return count * active_account_count_ >= total_frame_count_ ? Share::kAtLeastAverage
                                                             : Share::kBelowAverage;
}

double ShareEstimator::GetFraction(uint64_t account) const {
  return static_cast<double>(frame_counts_[GetIndex(account)]) /
         std::max(total_frame_count_, kMinSampleFrameCount);
}

void ShareEstimator::AdvanceTime(Time now) {
  for (; total_frame_count_ > 0 && now >= decay_time_; decay_time_ += kDecayInterval) HalveCounts();
  if (total_frame_count_ == 0) decay_time_ = now + kDecayInterval;
}

size_t ShareEstimator::GetIndex(uint64_t account) {
  return MixBits(account) >> (64 - kIndexBitCount);
}

void ShareEstimator::HalveCounts() {
  total_frame_count_ = 0;
  active_account_count_ = 0;
  for (uint16_t& count : frame_counts_) {
    count /= 2;
    total_frame_count_ += count;
    active_account_count_ += count != 0 ? 1 : 0;
  }
}

}  // namespace shardnat::router
