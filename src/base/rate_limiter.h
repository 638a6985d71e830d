#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace shardnat {

// A token bucket that holds one second of tokens and may go into debt. Its only state is the time
// at which it is full again (the generic cell rate algorithm).
class RateLimiter {
 public:
  static constexpr Duration kBurstDuration = 1s;

  // `events_per_second` is from 1 to 1,000,000,000.
  explicit RateLimiter(uint64_t events_per_second)
      : interval_(kBurstDuration / static_cast<int64_t>(events_per_second)) {}

  bool HasToken(Time now) const { return GetRefillDelay(now) + interval_ <= kBurstDuration; }

  // Takes `count` tokens, whether or not the bucket has them.
  void TakeTokens(Time now, uint32_t count) {
    full_time_ = std::max(full_time_, now) + interval_ * count;
  }

  bool TryTakeToken(Time now) {
    if (!HasToken(now)) return false;
    TakeTokens(now, 1);
    return true;
  }

  // Takes at most `max_count` tokens without going into debt, and returns their number.
  uint32_t TakeAvailableTokens(Time now, uint32_t max_count) {
    const auto count = static_cast<uint32_t>(
        std::clamp<int64_t>((kBurstDuration - GetRefillDelay(now)) / interval_, 0, max_count));
    TakeTokens(now, count);
    return count;
  }

  void ReturnTokens(uint32_t count) {
    if (full_time_ != Time::min()) full_time_ -= interval_ * count;
  }

  // The number of tokens that a bucket with `refill_delay` owes.
  int64_t GetDeficit(Duration refill_delay) const {
    return std::max<int64_t>(0, (refill_delay - kBurstDuration + interval_ - 1ns) / interval_);
  }

  // The time until the bucket is full.
  Duration GetRefillDelay(Time now) const { return std::max(full_time_, now) - now; }
  void RaiseRefillDelay(Time now, Duration delay) {
    full_time_ = std::max(full_time_, now + delay);
  }

 private:
  Duration interval_;
  Time full_time_ = Time::min();
};

}  // namespace shardnat
