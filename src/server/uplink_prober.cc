#include "server/uplink_prober.h"

#include <pthread.h>

#include <map>

#include "base/random.h"
#include "base/status.h"
#include "server/gateway_probe.h"
#include "server/uplink_check.h"

namespace shardnat::server {
namespace {

// One ping in this many is large, so that an uplink that drops only large packets is lossy.
constexpr uint64_t kLargePingPeriod = 3;
// The uplink need not carry the jumbo frames of an underlay.
constexpr size_t kMaxPingSize = 1400;

// The kernel spreads flows over all gateways of the route. A point-to-point link has none.
absl::StatusOr<std::vector<io::Gateway>> ListProbeTargets(const config::UplinkSettings& settings) {
  ASSIGN_OR_RETURN(io::NetlinkSocket netlink, io::NetlinkSocket::Open());
  ASSIGN_OR_RETURN(const io::Route route, io::FindRoute(netlink, settings.lookup_address));
  RETURN_IF_ERROR(CheckInternetRoute(route, settings.interface));
  if (settings.probe_address) return std::vector<io::Gateway>{*settings.probe_address};
  ASSIGN_OR_RETURN(io::RouteEntry entry, io::FindRouteEntry(netlink, settings.lookup_address));
  return std::move(entry.gateways);
}

// Gives each of the current targets an entry from `open`, and calls `send` with it.
template <typename Socket, typename Open, typename Send>
absl::Status SendToTargets(const config::UplinkSettings& settings,
                           std::map<io::Gateway, Socket>& sockets, const Open& open,
                           const Send& send) {
  ASSIGN_OR_RETURN(const std::vector<io::Gateway> targets, ListProbeTargets(settings));
  std::erase_if(sockets,
                [&](const auto& entry) { return std::ranges::count(targets, entry.first) == 0; });
  for (const io::Gateway& target : targets) {
    if (!sockets.contains(target)) {
      ASSIGN_OR_RETURN(Socket socket, open(target));
      sockets.emplace(target, std::move(socket));
    }
    RETURN_IF_ERROR(send(sockets.at(target)));
  }
  return absl::OkStatus();
}

absl::Status ReadAnswers(int request_count, std::map<io::Gateway, GatewayProbe>& probes,
                         int& max_answer_count) {
  std::vector<io::Gateway> silent_targets;
  for (auto& [target, probe] : probes) {
    const int answer_count = probe.ReadAnswers(request_count);
    if (answer_count == 0) silent_targets.push_back(target);
    max_answer_count = std::max(max_answer_count, answer_count);
  }
  if (silent_targets.empty()) return absl::OkStatus();
  return MakeError(silent_targets.size() < probes.size() ? absl::StatusCode::kDataLoss
                                                         : absl::StatusCode::kFailedPrecondition,
                   "{} does not answer ICMP echo requests; see uplink.probe_address",
                   io::FormatGateway(silent_targets.front()));
}

}  // namespace

absl::StatusOr<std::jthread> StartUplinkProber(
    const config::UplinkSettings& settings, size_t tunnel_mtu, Duration interval, Duration timeout,
    std::function<std::optional<Ipv4Address>()> find_public_address, ProbeHandler handle_result) {
  const uint64_t token = Random::CreateFromEntropy()();
  // A missing capability must fail the start.
  RETURN_IF_ERROR(io::PingSocket::Open(Ipv4Address(), token).status());
  return std::jthread([settings, interval, timeout, token,
                       large_size = std::min(tunnel_mtu, kMaxPingSize),
                       find_public_address = std::move(find_public_address),
                       handle_result =
                           std::move(handle_result)](const std::stop_token& stop_token) {
    pthread_setname_np(pthread_self(), "uplink-prober");
    const int request_count = static_cast<int>(timeout / interval);
    std::map<io::Gateway, GatewayProbe> probes;
    std::map<io::Gateway, io::PingSocket> extra_sockets;
    int extra_count = 0;
    for (uint64_t count = 1; !stop_token.stop_requested(); ++count) {
      const size_t min_packet_size = count % kLargePingPeriod == 0 ? large_size : 0;
      absl::Status status = SendToTargets(
          settings, probes,
          [&](const io::Gateway& target) { return GatewayProbe::Open(target, token, interval); },
          [&](GatewayProbe& probe) {
            // A packet cannot be made to pass an address that is not a next hop.
            return probe.SendProbe(min_packet_size,
                                   settings.probe_address ? std::nullopt : find_public_address());
          });
      if (!status.ok()) extra_count = 0;
      if (extra_count == 0) {
        extra_sockets.clear();
      } else {
        status = SendToTargets(
            settings, extra_sockets,
            [&](const io::Gateway& target) { return io::PingSocket::Open(target, ~token); },
            [&](io::PingSocket& socket) {
              return socket.SendRequests(/*min_packet_size=*/0, extra_count);
            });
      }
      std::this_thread::sleep_for(interval);
      int answer_count = 0;
      status.Update(ReadAnswers(request_count, probes, answer_count));
      int extra_answer_count = 0;
      for (auto& [target, socket] : extra_sockets) {
        extra_answer_count =
            std::max(extra_answer_count, socket.ReadReplies(request_count * extra_count));
      }
      extra_count = handle_result(status, answer_count,
                                  {extra_count, std::min(extra_answer_count, extra_count)});
    }
  });
}

}  // namespace shardnat::server
