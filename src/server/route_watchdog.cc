#include "server/route_watchdog.h"

#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>

#include "base/status.h"
#include "io/route_exporter.h"
#include "os/network_namespace.h"
#include "os/system_error.h"
#include "server/signals.h"

namespace shardnat::server {
namespace {

// Several waits, so that a stall of the whole machine counts as only one.
constexpr int kWaitTimeMs = 200;
constexpr int kStallWaitCount = 3;

absl::Status RemovePreferredRoutes(const config::DeviceLocation& device) {
  return os::RunInNetworkNamespace(device.network_namespace, [&] {
    ASSIGN_OR_RETURN(const io::RouteExporter exporter, io::RouteExporter::Open(device.name));
    return exporter.RemovePreferredRoutes();
  });
}

void RunAction(const RouteWatchdog::Action& action) {
  if (const absl::Status status = action(); !status.ok()) {
    fmt::print(stderr, "route watchdog: {}\n", std::string(status.message()));
  }
}

void WatchHeartbeats(int socket, const RouteWatchdog::Handlers& handlers) {
  const int64_t max_wait_count = kStallWaitCount + handlers.lease / 1ms / kWaitTimeMs;
  char heartbeat = 0;
  // A process that fails to start must leave the routes of a running one alone.
  if (read(socket, &heartbeat, 1) != 1) return;
  do {
    pollfd input{socket, POLLIN, 0};
    for (int64_t wait_count = 1; wait_count <= max_wait_count && poll(&input, 1, kWaitTimeMs) == 0;
         ++wait_count) {
      if (wait_count == kStallWaitCount) RunAction(handlers.handle_stall);
      if (wait_count == max_wait_count) RunAction(handlers.handle_expiry);
    }
  } while (read(socket, &heartbeat, 1) == 1);
  RunAction(handlers.handle_exit);
}

}  // namespace

absl::StatusOr<RouteWatchdog> RouteWatchdog::Start(const config::DeviceLocation& device) {
  return Start(Handlers{.handle_stall = [&] { return RemovePreferredRoutes(device); }});
}

absl::StatusOr<RouteWatchdog> RouteWatchdog::Start(const Handlers& handlers) {
  std::array<int, 2> sockets{};
  RETURN_IF_ERROR(
      os::CheckSystemCall(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, sockets.data()),
                          "cannot create the route watchdog's socket"));
  os::FileDescriptor parent_socket(sockets[0]);
  const os::FileDescriptor child_socket(sockets[1]);
  const pid_t pid = fork();
  RETURN_IF_ERROR(os::CheckSystemCall(pid, "cannot start the route watchdog"));
  if (pid != 0) return RouteWatchdog(std::move(parent_socket));
  close(sockets[0]);
  prctl(PR_SET_NAME, "route-watchdog");
  BlockSignals();
  WatchHeartbeats(sockets[1], handlers);
  _exit(0);
}

void RouteWatchdog::SendHeartbeat() const {
  send(socket_.Get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace shardnat::server
