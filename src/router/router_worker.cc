#include "router/router_worker.h"

#include <algorithm>

namespace shardnat::router {
namespace {

using wire::FrameType;
using wire::PeerKind;

// Offering a new map to hundreds of hosts at once would delay packets and heartbeats.
constexpr int kMapOffersPerInterval = 2;
constexpr Duration kMapOfferInterval = 1ms;

bool MaySend(PeerKind sender, FrameType type) {
  if (sender == PeerKind::kHost)
    return type == FrameType::kOutbound || type == FrameType::kMapRequest;
  if (sender == PeerKind::kUpstream) return type == FrameType::kInbound;
  return true;  // Shards and routers hold the cluster key.
}

MapVersion GetNodeMapVersion(const wire::Link& link) {
  return wire::DecodeStateHeader<wire::NodeState>(link.GetPeerState()).map_version;
}

}  // namespace

RouterWorker::RouterWorker(const RouterConfig& config, int worker_index, Random random,
                           DatagramSender& sender, EventSink& events, PacketSink* uplink)
    : route_delay_(config.route_delay),
      uplink_device_(uplink),
      links_({.self = wire::MakePeerId(config.id, worker_index),
              .keys = config.cluster_keys,
              .settings = config.link},
             random.Fork(), sender, events, *this),
      device_gate_(links_, config.link),
      tables_{RouteTable(config, drops_), DestinationFilter(config), wire::RouterLinks(links_)},
      forwarder_(config, wire::ToRouterWorkerId(links_.GetSelf()), random, tables_, uplink, drops_),
      ingress_(wire::ToRouterWorkerId(links_.GetSelf()), tables_, forwarder_, drops_),
      hosts_(config.cluster_keys, tables_.directory, drops_),
      directory_exchange_(tables_.directory),
      map_relay_(random.Fork()),
      health_reporter_(links_, live_links_, tables_.peer_routers, events) {
  SetRouters(config.routers);
}

void RouterWorker::Receive(Time now, std::span<const Datagram> datagrams) {
  links_.Receive(now, datagrams);
  ingress_.ForwardBatch(now);
}

void RouterWorker::ReceiveFromUplink(Time now, std::span<const Bytes> packets) {
  device_gate_.AdmitPackets(
      now, packets,
      [&](const packet::PacketView& packet, Bytes bytes) {
        ingress_.ForwardFromUplink(now, packet, bytes);
      },
      [&](Bytes error) { uplink_device_->WritePacket(error); });
}

bool RouterWorker::TryReceiveLargeFromUplink(Time now, const packet::LargePacket& packet) {
  return device_gate_.AdmitsSegments(now, packet) &&
         ingress_.TryForwardLargeFromUplink(now, packet);
}

Time RouterWorker::Poll(Time now, InputState input_state) {
  ingress_.RecordPoll(now, input_state);
  links_.RunTimers(now, input_state);
  if (now >= tables_.routes.GetDeadline()) {
    tables_.routes.RunTimers(now);
    forwarder_.HandleTableChange();
  }
  const Time deadline = std::min({ApplyDueAnnouncements(now), tables_.routes.GetDeadline(),
                                  directory_exchange_.RunTimers(now), map_relay_.RunTimers(now),
                                  forwarder_.RunTimers(now)});
  PublishChangedStates(now);
  health_reporter_.Poll(now);
  const Time offer_time = OfferMapToHosts(now);
  return std::min({deadline, offer_time, links_.Flush(now)});
}

void RouterWorker::Reload(const RouterConfig& config) {
  links_.SetKeys(config.cluster_keys);
  hosts_.SetKeys(config.cluster_keys);
  tables_.destination_filter = DestinationFilter(config);
  SetRouters(config.routers);
  for (const auto& [peer, link] : live_links_) peers_to_update_.push_back(peer);
}

void RouterWorker::SetRouters(std::span<const wire::RouterAddress> routers) {
  tables_.peer_routers.SetWorkers(wire::ListRouterWorkers(routers));
  tables_.is_full_mesh = wire::IsFullMesh(routers, links_.GetSettings());
}

std::vector<Ipv4Prefix> RouterWorker::GetRoutedPrefixes() const {
  std::vector<Ipv4Prefix> prefixes;
  for (const SliceId slice : tables_.routes.GetRoutedSlices()) {
    prefixes.push_back(*tables_.routes.FindRoute(slice)->prefix);
  }
  std::ranges::sort(prefixes);
  return prefixes;
}

bool RouterWorker::ShouldExportRoutes() const {
  if (tables_.is_shutting_down || health_reporter_.ShouldWithdrawRoutes()) return false;
  // A kernel that forwards nothing to the internet may forward nothing from it either.
  return tables_.is_uplink_device_usable || tables_.peers_with_uplink.SelectLink(0) == nullptr;
}

RouterStatus RouterWorker::GetStatus() const {
  const wire::RouterState state = GetState();
  RouterStatus status{.is_ready = state.is_ready != 0,
                      .has_uplink = state.has_uplink != 0,
                      .is_impaired = health_reporter_.IsImpaired(),
                      .map_version = state.map_version,
                      .routes = tables_.routes.GetStatus(),
                      .is_full_mesh = tables_.is_full_mesh,
                      .attached_vm_count = tables_.directory.GetLocalVmCount(),
                      .remote_vm_count = tables_.directory.GetRemoteVmCount(),
                      .links = links_.GetStatus(),
                      .blocked_destinations = tables_.destination_filter.GetPrefixes()};
  for (const auto& [peer, link] : live_links_) {
    if (peer.kind != PeerKind::kHost) continue;
    ++status.host_count;
    if (GetNodeMapVersion(*link) < state.map_version) ++status.stale_host_count;
  }
  forwarder_.GetCounters().AddTo(status.counters);
  drops_.AddTo(status.drops);
  device_gate_.AddDropsTo(status.drops);
  return status;
}

void RouterWorker::OnFrame(Time now, wire::Link& link, const wire::Frame& frame) {
  if (!MaySend(link.GetPeer().kind, frame.type)) {
    drops_.Add(RouterDrop::kForbiddenFrame);
  } else if (!wire::IsForwarded(frame.type)) {
    HandleControlFrame(now, link, frame);
  } else {
    ingress_.AddToBatch(now, link, frame);
  }
}

void RouterWorker::OnLinkChange(Time now, wire::Link& link) {
  const wire::PeerId peer = link.GetPeer();
  live_links_.erase(peer);
  if (link.IsUp()) live_links_[peer] = &link;
  health_reporter_.HandleLinkChange(link);
  peers_to_update_.push_back(peer);
  forwarder_.HandleTableChange();
  switch (peer.kind) {
    case PeerKind::kShard:
      return HandleShardChange(now, link);
    case PeerKind::kRouter:
      return HandlePeerRouterChange(now, link);
    case PeerKind::kHost:
      ingress_.ForwardBatch(now);  // These frames were sent under the previous attachments.
      return hosts_.HandleLinkChange(link);
    case PeerKind::kUpstream:
      return tables_.uplinks.HandleLinkChange(link);
  }
}

void RouterWorker::OnUnacknowledgedFrame(Time now, const wire::Frame& frame) {
  forwarder_.ForwardFrame(now, frame);
}

void RouterWorker::HandleControlFrame(Time now, wire::Link& link, const wire::Frame& frame) {
  switch (frame.type) {
    case FrameType::kMapRequest:
      return map_relay_.HandleRequest(link, frame.body);
    case FrameType::kMapChunk:
      return map_relay_.HandleChunk(frame.body);
    case FrameType::kDirectoryRequest:
      return directory_exchange_.HandleRequest(link, frame.body);
    case FrameType::kDirectoryReply:
      forwarder_.HandleTableChange();
      return directory_exchange_.HandleReply(now, link, frame.body);
    default:
      return drops_.Add(RouterDrop::kForbiddenFrame);
  }
}

void RouterWorker::HandleShardChange(Time now, wire::Link& shard) {
  map_relay_.HandleOffer(shard, GetNodeMapVersion(shard));
  if (shard.IsUp()) {
    delayed_announcements_.push_back(
        {now + route_delay_, &shard,
         wire::DecodeStateList<wire::NodeState, wire::AnnouncementRecord>(shard.GetPeerState())});
    ApplyDueAnnouncements(now);
    return;
  }
  std::erase_if(delayed_announcements_,
                [&](const DelayedAnnouncements& delayed) { return delayed.shard == &shard; });
  tables_.routes.SetAnnouncements(now, shard, {});
  PublishChangedStates(now);  // The report to the backup must precede the replayed frames.
}

void RouterWorker::HandlePeerRouterChange(Time now, wire::Link& peer) {
  const auto state = wire::DecodeStateHeader<wire::RouterState>(peer.GetPeerState());
  tables_.peer_routers.HandleLinkChange(peer);
  if (state.has_uplink != 0) {
    tables_.peers_with_uplink.UpdateMember(peer, state.is_ready != 0);
  } else {
    tables_.peers_with_uplink.RemoveMember(peer.GetPeer());
  }
  directory_exchange_.HandleLinkChange(now, peer);
  map_relay_.HandleOffer(peer, state.map_version);
}

Time RouterWorker::ApplyDueAnnouncements(Time now) {
  for (; !delayed_announcements_.empty(); delayed_announcements_.pop_front()) {
    const DelayedAnnouncements& delayed = delayed_announcements_.front();
    if (delayed.apply_time > now) return delayed.apply_time;
    tables_.routes.SetAnnouncements(now, *delayed.shard, delayed.records);
    forwarder_.RetryHeldFrames(now);  // At once, so that newer frames do not overtake them.
  }
  return kNever;
}

wire::RouterState RouterWorker::GetState() const {
  const bool is_ready = !tables_.is_shutting_down && !tables_.routes.GetRoutedSlices().empty();
  return {.map_version = map_relay_.GetVersion(),
          .is_ready = is_ready,
          .has_single_homed_hosts = is_ready && health_reporter_.HasSingleHomedHosts(),
          .has_uplink = (uplink_device_ != nullptr && tables_.is_uplink_device_usable) ||
                        tables_.uplinks.HasLiveRoute()};
}

void RouterWorker::PublishChangedStates(Time now) {
  const wire::RouterState state = GetState();
  const uint64_t sequence = tables_.directory.GetLastSequence();
  const bool has_new_map =
      std::exchange(published_state_.map_version, state.map_version) != state.map_version;
  const bool has_other_change = std::exchange(published_state_, state) != state;
  const bool has_state_changed = has_new_map || has_other_change;
  if (std::exchange(published_directory_sequence_, sequence) != sequence || has_state_changed) {
    tables_.peer_routers.PublishState(wire::EncodeState(state, std::vector{sequence}));
  }
  if (has_state_changed) {
    hosts_awaiting_offer_.clear();
    for (const auto& [peer, link] : live_links_) {
      if (has_other_change || peer.kind != PeerKind::kHost) {
        PublishState(now, peer);
      } else {
        hosts_awaiting_offer_.push_back(peer);
      }
    }
  }
  for (const wire::PeerId peer : std::exchange(peers_to_update_, {})) PublishState(now, peer);
  for (const wire::PeerId peer : tables_.routes.TakeShardsToNotify()) PublishState(now, peer);
  for (const wire::PeerId peer : tables_.directory.TakeHostsToNotify()) PublishState(now, peer);
  for (const VmId vm : ingress_.GetVmLimits().TakeChangedVms()) {
    if (const LocalVm* local = tables_.directory.FindLocalVm(vm)) {
      PublishState(now, local->host->GetPeer());
    }
  }
}

Time RouterWorker::OfferMapToHosts(Time now) {
  if (hosts_awaiting_offer_.empty()) return kNever;
  if (now < next_offer_time_) return next_offer_time_;
  for (int count = 0; count < kMapOffersPerInterval && !hosts_awaiting_offer_.empty(); ++count) {
    PublishState(now, hosts_awaiting_offer_.back());
    hosts_awaiting_offer_.pop_back();
  }
  next_offer_time_ = now + kMapOfferInterval;
  return next_offer_time_;
}

void RouterWorker::PublishState(Time now, wire::PeerId peer) {
  const auto entry = live_links_.find(peer);
  if (entry == live_links_.end()) return;
  wire::Link& link = *entry->second;
  if (peer.kind == PeerKind::kShard) {
    link.PublishState(wire::EncodeState(published_state_, tables_.routes.MakeReports(now, link)));
  } else if (peer.kind == PeerKind::kHost) {
    link.PublishState(
        wire::EncodeState(published_state_, hosts_.MakeVerdicts(link, ingress_.GetVmLimits())));
  } else if (peer.kind == PeerKind::kUpstream) {
    link.PublishState(wire::EncodeRecord(published_state_));
  }
}

}  // namespace shardnat::router
