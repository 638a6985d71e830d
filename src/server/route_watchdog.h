#pragma once

#include "absl/status/statusor.h"
#include "config/node_config.h"
#include "os/file_descriptor.h"

namespace shardnat::server {

// A child process that makes upstream prefer other routers while this one is paused or hangs. The
// routing daemon would keep announcing it, and a thread would be paused too.
class RouteWatchdog {
 public:
  // Call it before the process has a second thread or opens `device`. The child exits when the
  // watchdog is destroyed or this process ends.
  static absl::StatusOr<RouteWatchdog> Start(const config::DeviceLocation& device);

  // The child removes the preferred routes of the device 600 ms after the last call.
  void SendHeartbeat() const;

 private:
  explicit RouteWatchdog(os::FileDescriptor socket) : socket_(std::move(socket)) {}

  os::FileDescriptor socket_;
};

}  // namespace shardnat::server
