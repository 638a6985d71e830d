#include "server/uplink_prober.h"

#include <pthread.h>

#include "base/random.h"
#include "base/status.h"
#include "io/ping_socket.h"
#include "server/uplink_check.h"
#include "shard/uplink_monitor.h"

namespace shardnat::server {
namespace {

// Returns the error that stands if no reply arrives.
absl::Status SendProbe(const config::UplinkSettings& settings, io::PingSocket& socket) {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  ASSIGN_OR_RETURN(const io::Route route, io::FindRoute(netlink, settings.lookup_address));
  RETURN_IF_ERROR(CheckInternetRoute(route, settings.interface));
  const std::optional<Ipv4Address> address =
      settings.probe_address ? settings.probe_address : route.gateway;
  if (!address) return absl::OkStatus();  // For example, a point-to-point link.
  RETURN_IF_ERROR(socket.SendRequest(*address));
  return MakeFailedPrecondition("{} does not answer ICMP echo requests; see uplink.probe_address",
                                ToString(*address));
}

}  // namespace

absl::StatusOr<std::jthread> StartUplinkProber(
    const config::UplinkSettings& settings,
    std::function<void(const absl::Status&)> handle_change) {
  ASSIGN_OR_RETURN(io::PingSocket socket, io::PingSocket::Open(Random::CreateFromEntropy()()));
  return std::jthread(
      [settings, socket = std::move(socket),
       handle_change = std::move(handle_change)](const std::stop_token& stop_token) mutable {
        pthread_setname_np(pthread_self(), "uplink-prober");
        shard::UplinkMonitor monitor;
        while (!stop_token.stop_requested()) {
          const absl::Status error = SendProbe(settings, socket);
          std::this_thread::sleep_for(shard::UplinkMonitor::kProbeInterval);
          if (monitor.RecordProbe(socket.ReadReplies() ? absl::OkStatus() : error)) {
            handle_change(monitor.status());
          }
        }
      });
}

}  // namespace shardnat::server
