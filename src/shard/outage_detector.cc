#include "shard/outage_detector.h"

#include "wire/published_state.h"

namespace shardnat::shard {
namespace {

// Hosts and the uplink leave a router that is not ready, as before its graceful shutdown.
bool HasWithdrawn(const wire::Link& router) {
  const auto state = wire::DecodeRecord<wire::RouterState>(router.GetPeerState());
  return state && state->is_ready == 0;
}

}  // namespace

void OutageDetector::Poll(Time now) {
  history_.RecordOutage(links_.GetLastLossTime(wire::PeerKind::kRouter));
  // The links of a worker that has just started are down, but not because of an outage.
  if (!next_inspection_time_) next_inspection_time_ = now + links_.GetSettings().max_packet_age / 4;
  if (now < *next_inspection_time_) return;
  next_inspection_time_ = now + links_.GetSettings().shard_heartbeat.interval;
  if (!routers_.HasReadyRouter()) history_.RecordOutage(now);
  for (const wire::Link* link : routers_.GetLinks()) InspectRouter(now, *link);
}

void OutageDetector::InspectRouter(Time now, const wire::Link& link) {
  const wire::RouterWorkerId router = wire::ToRouterWorkerId(link.GetPeer());
  const bool is_failing = link.GetHealth() <= wire::LinkHealth::kDegraded && !HasWithdrawn(link);
  const auto has_signal = [&](wire::LinkSignal signal) {
    return link.IsUp() && link.HasPeerSignal(signal);
  };
  if (has_signal(wire::LinkSignal::kPacketLoss)) history_.RecordOutage(now);
  if (is_failing || has_signal(wire::LinkSignal::kHostPacketLoss)) {
    history_.RecordRouterOutage(now, ToNumber(router));
  }
}

}  // namespace shardnat::shard
