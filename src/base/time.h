#pragma once

#include <chrono>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace shardnat {

using namespace std::chrono_literals;  // NOLINT(google-build-using-namespace)

using Duration = std::chrono::nanoseconds;

// A reading of one node's monotonic clock. Readings of different nodes are not comparable.
// Protocol code receives the time as a parameter and never reads a clock.
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;

// The deadline of a timer that is not running.
inline constexpr Time kNever = Time::max();

// Parses a finite, non-negative duration with a unit, such as "250ms" or "2h".
absl::StatusOr<Duration> ParseDuration(std::string_view text);
std::string FormatDuration(Duration duration);

constexpr double ToSeconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr double ToMilliseconds(Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

// The first multiple of `interval` after `time`, on a clock that is ahead by `phase`. Timers with
// equal phases expire together, and so share wakeups and datagrams.
constexpr Time GetNextMultiple(Time time, Duration interval, Duration phase = {}) {
  return time + interval - (time.time_since_epoch() + phase) % interval;
}

}  // namespace shardnat
