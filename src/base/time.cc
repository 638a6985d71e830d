#include "base/time.h"

#include "absl/time/time.h"
#include "base/status.h"

namespace shardnat {

absl::StatusOr<Duration> ParseDuration(std::string_view text) {
  absl::Duration duration;
  if (!absl::ParseDuration(std::string(text), &duration) || duration < absl::ZeroDuration() ||
      duration >= absl::FromChrono(Duration::max() / 2)) {
    return MakeInvalidArgument("\"{}\" is not a duration with a unit, such as 250ms or 2h", text);
  }
  return absl::ToChronoNanoseconds(duration);
}

std::string FormatDuration(Duration duration) {
  return absl::FormatDuration(absl::FromChrono(duration));
}

}  // namespace shardnat
