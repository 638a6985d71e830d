#pragma once

#include <string>

#include "absl/time/time.h"

namespace shardnat {

// RFC 3339 in UTC with milliseconds: "2025-01-31T12:00:00.000Z".
inline std::string FormatCalendarTime(absl::Time time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E3SZ", time, absl::UTCTimeZone());
}

}  // namespace shardnat
