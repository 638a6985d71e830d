#include "sim/border_router.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "packet/packet_view.h"

namespace shardnat::sim {
namespace {

// As in deploy/examples/bird.conf.
constexpr Duration kBfdInterval = 10ms;
constexpr int kBfdMissCount = 3;
constexpr Duration kBfdRecoveryTime = 1s;

constexpr Duration kExportInterval = 200ms;   // As in server::NodeServer.
constexpr Duration kWatchdogTimeout = 600ms;  // As in server::RouteWatchdog.
// For pings and replies. BFD does not notice a constant delay.
constexpr Duration kMaxDelay = fabric::Router::kMinUplinkProbeTimeout;

}  // namespace

void BorderRouter::HandlePause(const Worker& router) {
  if (!router.IsPaused()) sessions_.at(router.node()).pause_time = world_.now();
}

void BorderRouter::HandleStop(const Worker& router) {
  Session& session = sessions_.at(router.node());
  UpdateSession(session);
  session.stop_time = world_.now();
}

// Catches up when a packet needs the result, so that an idle simulation has no events for BFD and
// pings.
void BorderRouter::RunProbes(Session& session) const {
  const std::array nodes = {session.router->node(), kUpstream};
  const auto is_lost = [&](int sender, Duration max_delay) {
    return network_.IsLostAtBorder(nodes[sender], nodes[1 - sender], max_delay);
  };
  auto* core = dynamic_cast<fabric::Router*>(session.router->core());
  session.probe_time = std::max(session.probe_time, world_.now() - kExportInterval);
  while (session.probe_time + kBfdInterval <= world_.now()) {
    session.probe_time += kBfdInterval;
    if (core != nullptr && !session.router->IsPaused() &&
        session.probe_time.time_since_epoch() % fabric::Router::kUplinkProbeInterval <
            kBfdInterval) {
      core->RecordUplinkProbe(session.router->ReadClock(),
                              !is_lost(0, kMaxDelay) && !is_lost(1, kMaxDelay));
    }
    for (const int sender : {0, 1}) {
      int& miss_count = session.bfd_miss_counts[sender];
      miss_count = is_lost(sender, Duration::max()) ? miss_count + 1 : 0;
      if (miss_count >= kBfdMissCount && session.probe_time >= session.bfd_up_time) {
        session.bfd_up_time = session.probe_time + kBfdRecoveryTime;
      }
    }
  }
}

void BorderRouter::UpdateSession(Session& session) const {
  const Time now = world_.now();
  RunProbes(session);
  auto* core = dynamic_cast<fabric::Router*>(session.router->core());
  if (core == nullptr) {
    if (now >= session.stop_time + kBfdMissCount * kBfdInterval) session.prefixes.clear();
    return;
  }
  session.prefixes = core->GetRoutedPrefixes();
  if (session.router->IsPaused()) {
    if (now >= session.pause_time + kWatchdogTimeout) session.exported_prefixes.clear();
  } else if (now >= session.export_time + kExportInterval) {
    session.exported_prefixes = session.prefixes;
    session.export_time = now;
  }
}

std::optional<Node> BorderRouter::SelectRouter(Bytes packet) {
  const auto is_destination = [&](const fabric::RoutedPrefix& route) {
    return route.prefix.Contains(packet::ipv4::GetDestinationAddress(packet));
  };
  // By whether BFD is up, and whether the route is preferred.
  std::map<std::pair<bool, bool>, std::vector<Node>> routers_by_rank;
  for (auto& [node, session] : sessions_) {
    UpdateSession(session);
    if (std::ranges::none_of(session.prefixes, is_destination)) continue;
    const auto route = std::ranges::find_if(session.exported_prefixes, is_destination);
    const bool is_preferred = route != session.exported_prefixes.end() && route->is_healthy;
    routers_by_rank[{world_.now() >= session.bfd_up_time, is_preferred}].push_back(node);
  }
  if (routers_by_rank.empty()) return std::nullopt;
  const std::vector<Node>& routers = routers_by_rank.rbegin()->second;
  const Node router = routers[MixBits(packet::ipv4::GetAddressPair(packet)) % routers.size()];
  return network_.IsLostAtBorder(kUpstream, router, kMaxDelay) ? std::nullopt
                                                               : std::optional(router);
}

}  // namespace shardnat::sim
