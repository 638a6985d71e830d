#pragma once

#include <functional>

#include "absl/status/statusor.h"
#include "config/node_config.h"
#include "os/file_descriptor.h"

namespace shardnat::server {

// A child process that makes the network prefer other nodes while this one is paused or hangs. The
// routing daemon would keep announcing it, and a thread would be paused too.
class RouteWatchdog {
 public:
  using Action = std::function<absl::Status()>;

  // Call it before the process has a second thread or opens `device`. The child exits when the
  // watchdog is destroyed or this process ends.
  static absl::StatusOr<RouteWatchdog> Start(const config::DeviceLocation& device);
  // From the first heartbeat on, the child calls `handle_exit` if this process ends or stalls for
  // 10 s.
  static absl::StatusOr<RouteWatchdog> Start(const Action& handle_stall, const Action& handle_exit);

  // 600 ms after the last call, the child handles a stall or removes the device's preferred routes.
  void SendHeartbeat() const;

 private:
  explicit RouteWatchdog(os::FileDescriptor socket) : socket_(std::move(socket)) {}

  os::FileDescriptor socket_;
};

}  // namespace shardnat::server
