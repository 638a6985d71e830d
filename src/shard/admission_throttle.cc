#include "shard/admission_throttle.h"

#include <algorithm>
#include <utility>

namespace shardnat::shard {
namespace {

// It does not grow with `link_health_period`, or the limit would fall and end too late.
constexpr Duration kThrottlePeriod = 250ms;
constexpr Duration kMaxBurstTime = 20ms;  // Above the sleep of an idle worker.
constexpr double kDecreaseFactor = 0.8;
constexpr double kGrowthIncrement = 0.02;
constexpr double kUnusedLimitFactor = 4;
// New flows may not be the excess, so the limit keeps this fraction of the rate before it.
constexpr double kMinRateFraction = 1.0 / 8;
constexpr double kMinPacketRate = 100;

}  // namespace

void AdmissionThrottle::RecordPaths(Time now, bool is_dropping, bool may_be_saturated) {
  has_dropped_ |= is_dropping;
  period_start_time_ = std::min(period_start_time_, now);
  if (now >= period_start_time_ + kThrottlePeriod) EndPeriod(now, may_be_saturated);
}

void AdmissionThrottle::EndPeriod(Time now, bool may_be_saturated) {
  const double rate = static_cast<double>(std::exchange(packet_count_, 0)) /
                      ToSeconds(now - std::exchange(period_start_time_, now));
  if (std::exchange(has_dropped_, false)) {
    if (!limit_ && may_be_saturated) {
      limit_ = Limit{.rate = rate,
                     .min_rate = std::max(kMinPacketRate, kMinRateFraction * rate),
                     .next_packet_time = now};
    }
    if (!limit_) return;
    limit_->rate = std::max(limit_->min_rate, kDecreaseFactor * std::min(limit_->rate, rate));
    limit_->growth = 0;
  } else if (limit_) {
    limit_->growth += kGrowthIncrement;
    limit_->rate *= 1 + limit_->growth;
    if (limit_->rate > kUnusedLimitFactor * std::max(rate, kMinPacketRate)) limit_.reset();
  }
}

size_t AdmissionThrottle::GetAllowedCount(Time now, size_t max_count) const {
  if (!limit_) return max_count;
  const double count =
      ToSeconds(std::min(now - limit_->next_packet_time, kMaxBurstTime)) * limit_->rate;
  return static_cast<size_t>(std::clamp(count, 0.0, static_cast<double>(max_count)));
}

void AdmissionThrottle::RecordPackets(Time now, size_t count) {
  packet_count_ += count;
  if (!limit_) return;
  limit_->next_packet_time =
      std::max(limit_->next_packet_time, now - kMaxBurstTime) +
      std::chrono::duration_cast<Duration>(1s * (static_cast<double>(count) / limit_->rate));
}

}  // namespace shardnat::shard
