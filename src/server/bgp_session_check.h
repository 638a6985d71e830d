#pragma once

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::server {

// Tells from the kernel's sockets whether a routing daemon has a BGP session. The routes that a
// daemon has installed do not tell, because they outlast its crash.
class BgpSessionCheck {
 public:
  // The kernel needs milliseconds to list its sockets, so a result stands for this long.
  static constexpr Duration kReadInterval = 500ms;

  // Checks the calling thread's network namespace.
  absl::Status CheckSession(Time now);
  bool HasSeenSession() const { return last_data_time_ != Time::min(); }
  // When a neighbor is last known to have sent data, such as a keepalive, or Time::min().
  Time GetLastDataTime() const { return last_data_time_; }

 private:
  Time read_time_ = Time::min();
  absl::Status status_;
  Time last_data_time_ = Time::min();
};

}  // namespace shardnat::server
