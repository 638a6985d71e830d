#pragma once

#include <string_view>

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::server {

// Whether `socket_table`, in the format of /proc/net/tcp, has an established connection from or to
// the BGP port that a process has accepted or opened, and on which the neighbor has sent data.
bool HasBgpConnection(std::string_view socket_table);

// Tells from the kernel's sockets whether a routing daemon has a BGP session. The routes that a
// daemon has installed do not tell, because they outlast its crash.
class BgpSessionCheck {
 public:
  // Checks the calling thread's network namespace. A success stands for a second, because the
  // kernel needs milliseconds to list its sockets.
  absl::Status CheckSession(Time now);
  bool HasSeenSession() const { return last_success_time_ != Time::min(); }

 private:
  Time last_success_time_ = Time::min();
};

}  // namespace shardnat::server
