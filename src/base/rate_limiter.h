#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace shardnat {

// A token bucket that holds one second of tokens and may go into debt. Its only state is the time
// at which it is full again (the generic cell rate algorithm).
class RateLimiter {
 public:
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

  // The time until the bucket is full.
  Duration GetRefillDelay(Time now) const { return std::max(full_time_, now) - now; }
  void RaiseRefillDelay(Time now, Duration delay) {
    full_time_ = std::max(full_time_, now + delay);
  }

 private:
  static constexpr Duration kBurstDuration = 1s;

  Duration interval_;
  Time full_time_ = Time::min();
};

}  // namespace shardnat
