#pragma once

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::server {

// Tells from the kernel's sockets whether a routing daemon has a BGP session. The routes that a
// daemon has installed do not tell, because they outlast its crash.
class BgpSessionCheck {
 public:
  // Checks the calling thread's network namespace. A result stands for a second, because the
  // kernel needs tens of milliseconds to list its sockets.
  absl::Status CheckSession(Time now);
  bool HasSeenSession() const { return has_seen_session_; }

 private:
  Time read_time_ = Time::min();
  absl::Status status_;
  bool has_seen_session_ = false;
};

}  // namespace shardnat::server
