#include "server/send_clock.h"

#include <algorithm>
#include <sstream>

#include "base/status.h"
#include "os/file.h"

namespace shardnat::server {

SendClock::SendClock(std::filesystem::path path, Time now, Duration unix_time)
    : file_(std::move(path)), offset_(unix_time - now.time_since_epoch()) {
  std::istringstream text(os::ReadFile(file_.GetPath()).value_or(""));
  int64_t offset_ns = 0;
  int64_t save_time_ns = 0;
  if (!(text >> offset_ns >> save_time_ns)) return;
  // A lower `now` means a reboot. Until then the clock ran for less than the margin after the save.
  const Duration regression = Time(Duration(save_time_ns)) - now;
  const Duration correction = regression > 0s ? regression + 2 * kSaveInterval : 0s;
  saved_offset_ = Duration(offset_ns);
  offset_ = std::max(GetOffset(), saved_offset_ + correction);
  // While the file is still right, a restart does not wait for the disk.
  next_save_time_ = Time(Duration(save_time_ns)) + kSaveInterval * 3 / 2;
}

absl::Status SendClock::SaveIfDue(Time now) {
  const Duration offset = GetOffset();
  const bool is_due = now >= next_save_time_ || offset - saved_offset_ >= 1ms;
  if (file_.GetPath().empty() || !is_due) return absl::OkStatus();
  next_save_time_ = now + kSaveInterval;
  saved_offset_ = offset;
  return file_.Write(fmt::format("{} {}\n", offset.count(), now.time_since_epoch().count()));
}

}  // namespace shardnat::server
