#include "shard/worker_context.h"

namespace shardnat::shard {

WorkerContext::WorkerContext(const ShardConfig& shard_config, Incarnation incarnation,
                             int worker_index, Random random, const WorkerServices& services,
                             wire::LinkHandler& link_handler)
    : config(shard_config),
      flow_events(services.flow_events),
      observe_refusal(services.observe_refusal),
      links({wire::MakePeerId(config.id, worker_index), incarnation, config.cluster_keys,
             config.link, services.process_heartbeat},
            std::move(random), services.sender, services.events, link_handler),
      announcer(links, config.routers),
      peers(links),
      map_source(config.id, peers, config.link.shard_heartbeat.GetTimeout() / 2),
      replicas{
          {config.id, incarnation}, config.replication, *this, services.store, services.events} {}

wire::Link* WorkerContext::UsePeerLink(SliceId slice, ShardId shard) {
  return shard == config.id ? nullptr : peers.UseLink(now, *cluster_state, shard, slice);
}

void WorkerContext::SendToPeer(SliceId slice, ShardId shard, Bytes message) {
  if (wire::Link* link = UsePeerLink(slice, shard)) {
    link->SendMessage(wire::FrameType::kReplication, message);
  }
}

replication::PeerLink WorkerContext::GetPeerLink(SliceId slice, ShardId shard) {
  const wire::Link* link = UsePeerLink(slice, shard);
  if (link == nullptr) return {};
  return {.is_up = link->IsUp(),
          .is_degraded = link->IsDegraded(),
          .has_version_mismatch =
              !link->IsUp() && link->GetStatus().state == wire::LinkState::kVersionMismatch,
          .incarnation = link->GetPeerIncarnation()};
}

replication::RouteReport WorkerContext::GetRouteReport(SliceId slice, Epoch epoch) const {
  const wire::RecordVersion newest = announcer.GetNewestVersion(slice);
  return {.is_owner_lost = announcer.IsOwnerLost(slice, epoch),
          .is_routed = announcer.IsRouted(slice, announcer.GetHighestEpoch(slice)),
          .newest_version = {newest.epoch, newest.generation}};
}

}  // namespace shardnat::shard
