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
  struct Handlers {
    Action handle_stall;
    Action handle_expiry = absl::OkStatus;  // Once a stall has lasted for `lease`.
    Action handle_exit = absl::OkStatus;    // The child outlives this process until it returns.
    Duration lease{};
  };

  // Call it before the process has a second thread or opens `device`. The child exits when the
  // watchdog is destroyed or this process ends.
  static absl::StatusOr<RouteWatchdog> Start(const config::DeviceLocation& device);
  // The child calls no handler before the first heartbeat.
  static absl::StatusOr<RouteWatchdog> Start(const Handlers& handlers);

  // 600 ms after the last call, the child handles a stall or removes the device's preferred routes.
  void SendHeartbeat() const;

 private:
  explicit RouteWatchdog(os::FileDescriptor socket) : socket_(std::move(socket)) {}

  os::FileDescriptor socket_;
};

}  // namespace shardnat::server
