#pragma once

#include <optional>

#include "usage/recorder.h"

namespace shardnat::usage {

// Finds steps of the wall clock by comparing it with the monotonic clock. A step is confirmed once
// it has lasted for its own size or for kMaxConfirmationDelay. It does no I/O.
class StepDetector {
 public:
  static constexpr Duration kMaxIgnoredStep = 1min;
  static constexpr Duration kMaxConfirmationDelay = 24h;

  StepDetector(WallTime wall_time, Time now) : confirmed_offset_(GetOffset(wall_time, now)) {}

  void AddReading(WallTime wall_time, Time now);
  // The minute in which the clock has left the confirmed time, if it is now ahead of that.
  std::optional<Minute> GetStepMinute() const { return step_minute_; }

 private:
  static Duration GetOffset(WallTime wall_time, Time now) {
    return wall_time.time_since_epoch() - now.time_since_epoch();
  }

  Duration confirmed_offset_;
  Duration last_offset_ = confirmed_offset_;
  Time last_step_time_;
  std::optional<Minute> step_minute_;
};

}  // namespace shardnat::usage
