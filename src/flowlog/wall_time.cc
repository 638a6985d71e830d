#include "flowlog/wall_time.h"

#include <array>
#include <cmath>

#include "absl/strings/str_replace.h"
#include "absl/time/time.h"
#include "base/calendar_time.h"
#include "base/number.h"
#include "base/status.h"
#include "base/time.h"

namespace shardnat::flowlog {
namespace {

// Each has a time zone. A space also matches no space.
constexpr std::array kTimeFormats = {
    "%Y-%m-%d%ET%H:%M:%E*S%Ez",       // RFC 3339.
    "%Y-%m-%d %H:%M:%E*S %Ez",        // date --rfc-3339, and most application logs.
    "%a, %d %b %E4Y %H:%M:%E*S %Ez",  // RFC 5322: mail headers and abuse reports.
    "%d %b %E4Y %H:%M:%E*S %Ez",      // The same without the optional weekday.
    "%d/%b/%E4Y:%H:%M:%E*S %Ez",      // The access log of a web server.
};

// Removes the brackets of an access log, and the comment after the zone in a mail header.
std::string_view StripDecoration(std::string_view text) {
  if (text.starts_with('[') && text.ends_with(']')) return text.substr(1, text.size() - 2);
  return text.ends_with(')') ? text.substr(0, text.rfind('(')) : text;
}

}  // namespace

absl::StatusOr<WallTimeRange> ParseWallTime(std::string_view text) {
  constexpr double kMaxUnixSeconds = 1e11;  // Refuses a count of milliseconds.
  const std::string_view bare_text = StripDecoration(text);
  std::optional<double> seconds = ParseNumber<double>(text);
  const std::string date_text =
      absl::StrReplaceAll(std::string(bare_text), {{"UTC", "Z"}, {"GMT", "Z"}});
  for (const char* format : kTimeFormats) {
    if (absl::Time time; absl::ParseTime(format, date_text, &time, nullptr)) {
      seconds = absl::ToDoubleSeconds(time - absl::UnixEpoch());
    }
  }
  if (!seconds || !(*seconds >= 0 && *seconds < kMaxUnixSeconds)) {
    return MakeInvalidArgument(
        "invalid time \"{:.64}\": expected RFC 3339 with a time zone, such as "
        "2025-01-31T12:00:00Z, or Unix seconds, or the date of a mail header or a web server's log",
        text);
  }
  const WallTime first = FromUnixMilliseconds(std::llround(*seconds * 1000));
  return WallTimeRange{first,
                       bare_text.find('.') == std::string_view::npos ? first + 999ms : first};
}

std::string FormatWallTime(WallTime time) {
  return FormatCalendarTime(absl::FromUnixMillis(ToUnixMilliseconds(time)));
}

}  // namespace shardnat::flowlog
