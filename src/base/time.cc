#include "base/time.h"

#include "absl/time/time.h"
#include "base/status.h"

namespace shardnat {

namespace {

// Like absl::ParseDuration(), but also accepts a leading number of days, as in "1d12h".
bool ParseWithDays(std::string_view text, absl::Duration& duration) {
  const size_t unit_index = text.find_first_not_of("0123456789.");
  if (unit_index == std::string_view::npos || text[unit_index] != 'd') {
    return absl::ParseDuration(std::string(text), &duration);
  }
  absl::Duration hours;  // One for each day.
  const std::string number(text.substr(0, unit_index));
  if (!absl::ParseDuration(number + "h", &hours) ||
      !absl::ParseDuration("0h" + std::string(text.substr(unit_index + 1)), &duration)) {
    return false;
  }
  duration += 24 * hours;
  return true;
}

}  // namespace

absl::StatusOr<Duration> ParseDuration(std::string_view text) {
  absl::Duration duration;
  if (!ParseWithDays(text, duration) || duration < absl::ZeroDuration() ||
      duration >= absl::FromChrono(Duration::max() / 2)) {
    return MakeInvalidArgument("\"{}\" is not a duration with a unit, such as 250ms, 2h or 5d",
                               text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string FormatDuration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace shardnat
