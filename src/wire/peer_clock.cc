#include "wire/peer_clock.h"

namespace shardnat::wire {
namespace {

constexpr int kRateErrorDivisor = 16;
// A timestamp that is this far below the bound may come from a clock that has stopped for a while.
constexpr Duration kMaxTimestampLag = 10s;

}  // namespace

void PeerClock::RecordTimestamp(Time now, Timestamp timestamp) {
  const Duration lag = static_cast<int32_t>(GetLowerBound(now) - timestamp) * 1ms;
  if (sample_time_ != kNever && lag > 0s && lag < kMaxTimestampLag) return;
  sample_time_ = now;
  sample_ = timestamp;
}

Timestamp PeerClock::GetLowerBound(Time time) const {
  if (sample_time_ == kNever) return 0;
  const Duration elapsed = time - sample_time_;
  const Duration min_elapsed = elapsed - std::chrono::abs(elapsed) / kRateErrorDivisor;
  return sample_ +
         static_cast<Timestamp>(std::chrono::floor<std::chrono::milliseconds>(min_elapsed).count());
}

}  // namespace shardnat::wire
