#include "shard/outage_detector.h"

#include "wire/published_state.h"

namespace shardnat::shard {
namespace {

// Hosts and the uplink leave a router that is not ready, as before its graceful shutdown.
bool IsFailing(const wire::Link& router) {
  const auto state = wire::DecodeRecord<wire::RouterState>(router.GetPeerState());
  return router.GetHealth() <= wire::LinkHealth::kDegraded && (!state || state->is_ready != 0);
}

// If so, a host may have lost both of its routers.
bool AreSeveralRoutersFailing(std::span<wire::Link* const> links) {
  std::optional<uint32_t> failing_router;
  for (const wire::Link* link : links) {
    if (!IsFailing(*link)) continue;
    if (failing_router && failing_router != link->GetPeer().node) return true;
    failing_router = link->GetPeer().node;
  }
  return false;
}

}  // namespace

void OutageDetector::Poll(Time now) {
  history_.RecordOutage(links_.GetLastLossTime(wire::PeerKind::kRouter));
  // The links of a worker that has just started are down, but not because of an outage.
  if (!next_inspection_time_) next_inspection_time_ = now + links_.GetSettings().health_period / 4;
  if (now < *next_inspection_time_) return;
  next_inspection_time_ = now + links_.GetSettings().shard_heartbeat.interval;
  if (!routers_.HasReadyRouter()) history_.RecordOutage(now);
  const bool are_several_failing = AreSeveralRoutersFailing(routers_.GetLinks());
  for (const wire::Link* link : routers_.GetLinks()) InspectRouter(now, *link, are_several_failing);
}

void OutageDetector::InspectRouter(Time now, const wire::Link& link, bool are_several_failing) {
  const auto state = wire::DecodeStateHeader<wire::RouterState>(link.GetPeerState());
  const bool isolates_hosts =
      IsFailing(link) && (are_several_failing || state.has_single_homed_hosts != 0);
  const auto has_signal = [&](wire::LinkSignal signal) {
    return link.IsUp() && link.HasPeerSignal(signal);
  };
  if (has_signal(wire::LinkSignal::kPacketLoss)) history_.RecordOutage(now);
  if (isolates_hosts || has_signal(wire::LinkSignal::kHostPacketLoss)) {
    history_.RecordOutage(now);
  }
}

}  // namespace shardnat::shard
