#include "flowlog/wall_time.h"

#include <cmath>

#include "absl/time/time.h"
#include "base/number.h"
#include "base/status.h"
#include "base/time.h"

namespace shardnat::flowlog {

absl::StatusOr<WallTimeRange> ParseWallTime(std::string_view text) {
  constexpr double kMaxUnixSeconds = 1e11;  // Refuses a count of milliseconds.
  std::optional<double> seconds = ParseNumber<double>(text);
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, std::string(text), &time, nullptr)) {
    seconds = absl::ToDoubleSeconds(time - absl::UnixEpoch());
  }
  if (!seconds || !(*seconds >= 0 && *seconds < kMaxUnixSeconds)) {
    return MakeInvalidArgument(
        "invalid time \"{:.64}\": expected RFC 3339 with a time zone, such as "
        "2025-01-31T12:00:00Z, or Unix seconds",
        text);
  }
  const WallTime first = FromUnixMilliseconds(std::llround(*seconds * 1000));
  return WallTimeRange{first, text.find('.') == std::string_view::npos ? first + 999ms : first};
}

std::string FormatWallTime(WallTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", absl::FromUnixMillis(ToUnixMilliseconds(time)),
                          absl::UTCTimeZone());
}

}  // namespace shardnat::flowlog
