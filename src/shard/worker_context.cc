#include "shard/worker_context.h"

#include "base/mix_bits.h"
#include "replication/messages.h"
#include "wire/records.h"

namespace shardnat::shard {
static_assert(replication::kMaxMessageSize <= wire::GetMaxBodySize(wire::kMinUnderlayMtu));

WorkerContext::WorkerContext(const ShardConfig& shard_config, Incarnation incarnation,
                             int worker_index, Random random, const WorkerServices& services,
                             wire::LinkHandler& link_handler, DataPath::Handler& data_path_handler,
                             StoreRelay::ResultHandler handle_store_result)
    : config(shard_config),
      flow_events(services.flow_events),
      observe_refusal(services.observe_refusal),
      links({wire::MakePeerId(config.id, worker_index), incarnation, config.cluster_keys,
             config.link},
            std::move(random), services.sender, services.events, link_handler),
      announcer(links, config.routers, services.export_routes),
      peers(links),
      // The answers to the previous process's requests must match none of this one's.
      store_relay({config.id, incarnation ^ MixBits(services.restart_count)}, worker_index,
                  services.store, links, peers, std::move(handle_store_result)),
      map_source(config.id, peers, config.link.shard_heartbeat.GetTimeout() / 2),
      replicas{{config.id, incarnation},
               config.replication,
               config.link.shard_heartbeat.interval,
               *this,
               store_relay,
               services.events},
      data_path(config, incarnation, worker_index, services.data_path, announcer, map_source,
                services.sender, services.events, data_path_handler) {
  data_path.hosts().SetIsolationCheck([this] { return peers.AreAllLinksDown(); });
  data_path.hosts().SetRegistrationFinder([this](ShardId shard) {
    store_relay.RequestRegistration(shard);  // No link shows that a relay has restarted.
    return peers.FindRegistration(*cluster_state, shard);
  });
}

wire::Link* WorkerContext::UsePeerLink(SliceId slice, ShardId shard) {
  wire::Link* link =
      shard == config.id ? nullptr : peers.UseLink(now, *cluster_state, shard, slice);
  if (link != nullptr) link->PublishState(wire::EncodeRecord(uplink_report));
  return link;
}

void WorkerContext::SendToPeer(SliceId slice, ShardId shard, Bytes message) {
  wire::Link* link = UsePeerLink(slice, shard);
  if (link == nullptr) return;
  if (replication::IsDeferrable(message)) {
    link->DeferMessage(wire::FrameType::kReplication, message, replication::kMaxDeferral);
  } else {
    link->SendMessage(wire::FrameType::kReplication, message);
  }
}

replication::PeerLink WorkerContext::GetPeerLink(SliceId slice, ShardId shard) {
  const wire::Link* link = UsePeerLink(slice, shard);
  if (link == nullptr) return {};
  return {.is_up = link->IsUp(),
          .is_degraded = link->IsDegraded() && !MayBeSaturated(),
          .is_peer_congested = link->IsPeerCongested(),
          .has_version_mismatch =
              !link->IsUp() && link->GetStatus().state == wire::LinkState::kVersionMismatch,
          .incarnation = link->GetPeerIncarnation(),
          .uplink = wire::DecodeRecord<replication::UplinkReport>(link->GetPeerState())
                        .value_or(replication::UplinkReport())};
}

bool WorkerContext::MayTranslate(SliceId slice) const {
  const auto entries = data_path.tables().GetTable<fastpath::SliceEntry>();
  return ToNumber(slice) < entries.size() &&
         fastpath::ToNanoseconds(now) < tunnel::LoadShared(entries[ToNumber(slice)].lease_end_ns);
}

replication::Health WorkerContext::GetHealth() const {
  using replication::Health;
  if (announcer.GetHealthyLinkCount() == 0 && !config.slice_addresses &&
      (!IsSaturated() || IsCutOff())) {
    return Health::kUnusable;
  }
  return std::min(data_path.GetOutputHealth(),
                  announcer.AreMostLinksUnhealthy() ? Health::kImpaired : Health::kHealthy);
}

void WorkerContext::AssessPaths() {
  using Paths = SaturationDetector::Paths;
  if (IsCutOff()) return;
  Paths paths = Paths::kHealthy;
  if (announcer.IsCongested()) {
    paths = Paths::kCongested;
  } else if (announcer.IsOnlyDegradedShard()) {
    paths = Paths::kBypassed;
  } else if (MayBeSaturated() || data_path.GetOutputHealth() != replication::Health::kHealthy ||
             uplink_report.HasFlag(replication::UplinkReport::kLossyFlag)) {
    paths = Paths::kDegraded;
  }
  saturation.RecordPaths(now, paths, announcer.HasFullQueue());
  links.SetCongested(saturation.IsCongested(now));
  data_path.credits().throttle().RecordPaths(now, announcer.IsDropping(),
                                             saturation.IsCongested(now));
}

replication::TableRoom WorkerContext::GetTableRoom() const {
  const nat::SessionPool& pool = data_path.sessions();
  if (!pool.HasRoom()) return {.is_full = true};
  return {.tenants_over_share = pool.ListTenantsOverShare()};
}

bool WorkerContext::IsCutOff() const {
  return data_path.GetOutputHealth() == replication::Health::kUnusable ||
         (!config.slice_addresses && !announcer.IsAnyLinkUp());
}

}  // namespace shardnat::shard
