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
constexpr int kMaxWaitCount = 3;

absl::Status RemovePreferredRoutes(const config::DeviceLocation& device) {
  return os::RunInNetworkNamespace(device.network_namespace, [&] {
    ASSIGN_OR_RETURN(const io::RouteExporter exporter, io::RouteExporter::Open(device.name));
    return exporter.RemovePreferredRoutes();
  });
}

void WatchHeartbeats(int socket, const config::DeviceLocation& device) {
  for (char heartbeat = 0; read(socket, &heartbeat, 1) == 1;) {
    pollfd input{socket, POLLIN, 0};
    int wait_count = 0;
    while (wait_count < kMaxWaitCount && poll(&input, 1, kWaitTimeMs) == 0) ++wait_count;
    if (wait_count < kMaxWaitCount) continue;
    if (const absl::Status status = RemovePreferredRoutes(device); !status.ok()) {
      fmt::print(stderr, "route watchdog: {}\n", std::string(status.message()));
    }
  }
}

}  // namespace

absl::StatusOr<RouteWatchdog> RouteWatchdog::Start(const config::DeviceLocation& device) {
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
  WatchHeartbeats(sockets[1], device);
  _exit(0);
}

void RouteWatchdog::SendHeartbeat() const {
  send(socket_.Get(), "", 1, MSG_DONTWAIT | MSG_NOSIGNAL);
}

}  // namespace shardnat::server
