#include "server/send_clock.h"

#include <string>

#include "base/number.h"
#include "base/status.h"
#include "os/file.h"

namespace shardnat::server {

SendClock::SendClock(std::filesystem::path path, Time now, Duration unix_time)
    : path_(std::move(path)) {
  const absl::StatusOr<std::string> text = os::ReadFile(path_);
  const std::chrono::seconds saved_time(text.ok() ? ParseNumber<uint32_t>(*text).value_or(0) : 0);
  // The last run's clock passed `saved_time` by less than the margin. The margin is added only if
  // the calendar is behind, so that the clock does not otherwise depend on the file.
  const Duration start_time = unix_time >= saved_time ? unix_time : saved_time + 2 * kSaveInterval;
  offset_ = start_time - now.time_since_epoch();
}

absl::Status SendClock::SaveIfDue(Time now) {
  if (path_.empty() || now < next_save_time_) return absl::OkStatus();
  next_save_time_ = now + kSaveInterval;
  RETURN_IF_ERROR(os::CreateDirectories(path_.parent_path()));
  return os::WriteFileAtomically(path_, std::to_string((now.time_since_epoch() + offset_) / 1s));
}

}  // namespace shardnat::server
