#pragma once

#include <algorithm>
#include <chrono>
#include <string>
#include <string_view>

#include "absl/status/statusor.h"

namespace shardnat::flowlog {

// Calendar time, which unlike Time is comparable between machines and with outside reports.
using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

inline WallTime ReadWallClock() {
  return std::chrono::floor<std::chrono::milliseconds>(std::chrono::system_clock::now());
}

constexpr int64_t ToUnixMilliseconds(WallTime time) { return time.time_since_epoch().count(); }
constexpr WallTime FromUnixMilliseconds(int64_t count) {
  return WallTime(std::chrono::milliseconds(count));
}

// Both bounds are inclusive. The default range is empty.
struct WallTimeRange {
  WallTime first = WallTime::max();
  WallTime last;

  void Include(WallTime time) {
    first = std::min(first, time);
    last = std::max(last, time);
  }
};

// Parses Unix seconds, or a time with a zone as in RFC 3339, RFC 5322 or a web server's log.
// Without a fraction, `text` denotes that whole second.
absl::StatusOr<WallTimeRange> ParseWallTime(std::string_view text);
std::string FormatWallTime(WallTime time);  // "2025-01-31T12:00:00.000Z"

}  // namespace shardnat::flowlog
