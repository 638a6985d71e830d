#pragma once

#include "base/time.h"

namespace shardnat::tunnel {

// The recent stalls of one next hop, after each of which it answered every probe. While they recur,
// a replay would only duplicate packets, so a failure is assumed that much later. See
// journal/replay-on-jittery-paths.md.
class StallHistory {
 public:
  // Stalls recur if they are within `window` of each other, and have ceased after as long.
  explicit StallHistory(Duration window) : window_(window) {}

  void RecordStall(Time now, Duration duration) {
    is_recurring_ = last_time_ > now - window_;
    last_time_ = now;
    if (duration < longest_duration_ && longest_time_ > now - window_) return;
    longest_duration_ = duration;
    longest_time_ = now;
  }

  // One stall alone gives 0.
  Duration GetJitter(Time now) const {
    return is_recurring_ && last_time_ > now - window_ ? longest_duration_ : Duration();
  }

 private:
  Duration window_;
  Time last_time_ = Time::min();
  bool is_recurring_ = false;
  Duration longest_duration_{};
  Time longest_time_ = Time::min();
};

}  // namespace shardnat::tunnel
