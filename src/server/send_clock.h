#pragma once

#include <atomic>
#include <filesystem>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "os/state_file.h"

namespace shardnat::server {

// Sets a host's send clock (see host::HostEnvironment) from the calendar time, so that it needs no
// state. A file guards against a calendar that is set back between two runs.
class SendClock {
 public:
  static constexpr Duration kSaveInterval = 10s;

  // `unix_time` is the calendar time at `now`. `path` may be empty, missing or damaged.
  SendClock(std::filesystem::path path, Time now, Duration unix_time);

  Duration GetOffset() const { return offset_; }
  // The next SaveIfDue() saves it. Any thread may call it.
  void SetOffset(Duration offset) { offset_ = offset; }
  // Must be called before the first datagram is sent, and then several times in kSaveInterval.
  absl::Status SaveIfDue(Time now);
  const os::StateFile& GetFile() const { return file_; }

 private:
  os::StateFile file_;
  std::atomic<Duration> offset_;
  Duration saved_offset_{};
  Time next_save_time_ = Time::min();
};

}  // namespace shardnat::server
