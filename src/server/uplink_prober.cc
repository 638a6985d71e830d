#include "server/uplink_prober.h"

#include <pthread.h>

#include "base/random.h"
#include "base/status.h"
#include "io/ping_socket.h"
#include "server/uplink_check.h"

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
    const config::UplinkSettings& settings, Duration interval, Duration timeout,
    std::function<void(const absl::Status&)> handle_result) {
  ASSIGN_OR_RETURN(io::PingSocket socket, io::PingSocket::Open(Random::CreateFromEntropy()()));
  return std::jthread(
      [settings, interval, timeout, socket = std::move(socket),
       handle_result = std::move(handle_result)](const std::stop_token& stop_token) mutable {
        pthread_setname_np(pthread_self(), "uplink-prober");
        while (!stop_token.stop_requested()) {
          const absl::Status error = SendProbe(settings, socket);
          std::this_thread::sleep_for(interval);
          handle_result(socket.ReadReplies(static_cast<int>(timeout / interval)) ? absl::OkStatus()
                                                                                 : error);
        }
      });
}

}  // namespace shardnat::server
