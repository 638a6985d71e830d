#include "router/forwarder.h"

#include "base/mix_bits.h"
#include "wire/frame_builder.h"

namespace shardnat::router {
namespace {

namespace ipv4 = packet::ipv4;

using wire::Frame;
using wire::FrameType;

// The first pass finds a router of the VM's host, whose own link to the host may be down.
constexpr int kMaxPassCountToVm = 2;
// The first pass may only find a router that can apply the fence.
constexpr int kMaxPassCountOfStub = 2;
// How long after its first route a worker still expects others.
constexpr Duration kRouteCompletionDelay = 500ms;
constexpr Duration kExpiryInterval = 100ms;

// Among frames of one type, identifies those that wait for the same next hop.
uint64_t GetHoldDestination(const Frame& frame) {
  switch (frame.type) {
    case FrameType::kEgress:
      return ToNumber(frame.GetHeader<wire::EgressHeader>().slice);
    case FrameType::kDelivery:
      return ToNumber(frame.GetHeader<wire::DeliveryHeader>().vm);
    case FrameType::kRedirect:
      return ToNumber(frame.GetHeader<wire::RedirectHeader>().vm);
    default:
      return ToNumber(wire::GetDestinationSlice(frame));
  }
}

RouterDrop GetExpiryReason(FrameType type) {
  if (type == FrameType::kDelivery || type == FrameType::kRedirect)
    return RouterDrop::kVmUnreachable;
  return type == FrameType::kEgress ? RouterDrop::kNoUplink : RouterDrop::kNoRoute;
}

// Whether `peer`, which may be null, is a better next hop than `avoided_link`, which is up.
bool IsUsableDetour(const wire::Link* peer, const wire::Link& avoided_link) {
  using wire::LinkHealth;
  return peer != nullptr &&
         peer->GetHealth() >=
             (avoided_link.IsDegraded() ? LinkHealth::kAvoidedByPeer : LinkHealth::kHealthy);
}

}  // namespace

Forwarder::Forwarder(const RouterConfig& config, wire::RouterWorkerId self, Random& random,
                     const ForwardingTables& tables, PacketSink* uplink_device,
                     Counters<RouterDrop>& drops)
    : self_(self),
      tables_(tables),
      uplink_device_(uplink_device),
      device_accepts_large_packets_(uplink_device != nullptr &&
                                    uplink_device->AcceptsLargePackets()),
      tunnel_mtu_(wire::GetTunnelMtu(config.link.underlay_mtu)),
      max_heartbeat_gap_(config.link.shard_heartbeat.interval * 3 / 2),
      drops_(drops),
      held_frames_(config.hold_queue_bytes, config.link.max_packet_age),
      payloads_(self, random(), config.payload_store_bytes, tunnel_mtu_,
                config.link.max_packet_age),
      large_payloads_(self, random(), config.payload_store_bytes, ipv4::kMaxPacketSize,
                      config.link.max_packet_age),
      congestion_(wire::ListRouterWorkers(config.routers).size()) {}

wire::Link* Forwarder::FindDirectOwner(SliceId slice) const {
  const Route* route = tables_.routes.FindRoute(slice);
  const bool is_direct = route != nullptr && route->next_hop != nullptr && !route->IsPaused() &&
                         AcceptsStubs(*route) && !IsAvoided(*route->next_hop) &&
                         !congestion_.IsCongested(*route->next_hop);
  return is_direct ? route->next_hop : nullptr;
}

void Forwarder::SendToShard(Time now, const Route& route, const Frame& frame) {
  counters_.Add(RouterCounter::kFramesToShards);
  if (frame.type == FrameType::kOutbound) {
    route.next_hop->PrioritizeIfFirstPacket(frame.GetPayload<wire::OutboundHeader>());
  } else if (frame.type == FrameType::kLookup) {
    route.next_hop->PrioritizeIfFirstPacket(frame.GetPayload<wire::LookupHeader>());
  }
  // A stub must return here. Other packets of its flow have to take the same path to stay in order.
  const auto try_send_stub = [&]<typename Header>(const Header& header) {
    const Bytes bytes = frame.GetPayload<Header>();
    return header.ingress == self_ && bytes.size() >= PayloadStore::kMinPacketSize &&
           TrySendStub(now, *route.next_hop, header, packet::ParsePacket(bytes));
  };
  if (AcceptsStubs(route)) {
    if (frame.type == FrameType::kOutbound) {
      if (try_send_stub(frame.GetHeader<wire::OutboundHeader>())) return;
    } else if (frame.type == FrameType::kInbound && tables_.is_full_mesh) {
      const wire::InboundHeader header{wire::GetDestinationSlice(frame), self_, frame.history};
      frame.SetHeader(header);
      if (try_send_stub(header)) return;
    }
  }
  // A backup with an outdated report relays the frame back here, and each round would leave a copy.
  Frame forwarded = frame;
  forwarded.history.is_replayed |= frame.pass_count > 0 && route.next_hop != route.owner;
  route.next_hop->ForwardFrame(forwarded);
}

void Forwarder::ForwardFromUplink(Time now, const packet::PacketView& packet, Bytes bytes) {
  wire::InboundHeader header{tables_.routes.FindSlice(ipv4::GetDestinationAddress(bytes))};
  if (wire::Link* shard = FindDirectOwner(header.slice)) {
    counters_.Add(RouterCounter::kFramesToShards);
    if (tables_.is_full_mesh) {
      header.ingress = self_;
      if (TrySendStub(now, *shard, header, packet)) return;
    }
    shard->SendFrame(header, bytes);
    return;
  }
  // Only the uncommon cases pay for a copy that puts the header before the packet.
  ForwardFrame(now, wire::BuildFrame(header, bytes, frame_body_));
}

void Forwarder::ForwardFrame(Time now, const Frame& frame) {
  if (!TryForward(now, frame)) HoldFrame(now, frame);
}

void Forwarder::RetryHeldFrames(Time now) {
  held_frames_.RetryFrames(
      now, [&](const Frame& frame) { return TryForward(now, frame); },
      [&](const Frame& frame) { drops_.Add(GetExpiryReason(frame.type)); });
  retry_time_ = held_frames_.IsEmpty() ? kNever : now + kExpiryInterval;
}

Time Forwarder::RunTimers(Time now) {
  congestion_.AdvanceTime(now);
  route_completion_time_ = tables_.routes.GetRoutedSlices().empty()
                               ? kNever
                               : std::min(route_completion_time_, now + kRouteCompletionDelay);
  if (now >= retry_time_) RetryHeldFrames(now);
  return retry_time_;
}

bool Forwarder::TryForward(Time now, const Frame& frame) {
  switch (frame.type) {
    case FrameType::kOutbound:
      return TryForwardOutbound(now, frame);
    case FrameType::kInbound:
      return TryForwardInbound(now, frame);
    case FrameType::kEgress:
      return TryForwardEgress(now, frame);
    case FrameType::kDelivery:
      return TryForwardDelivery(now, frame);
    case FrameType::kRedirect:
      return TryForwardToVm(frame.GetHeader<wire::RedirectHeader>().vm, self_, frame);
    default:
      return TryForwardToSlice(now, wire::GetDestinationSlice(frame), frame);
  }
}

bool Forwarder::TryForwardToSlice(Time now, SliceId slice, const Frame& frame) {
  const Route* route = tables_.routes.FindRoute(slice);
  if (route != nullptr && route->IsPaused()) return false;
  if (route == nullptr || route->next_hop == nullptr) {
    return TryPassToPeer(tables_.peer_routers.SelectLink(ToNumber(slice)), frame);
  }
  // A copy is not replayed again, and links that fail together do not go down at the same moment.
  if (frame.history.is_replayed &&
      route->next_hop->GetLastReceiveTime() < now - max_heartbeat_gap_) {
    return false;
  }
  if (congestion_.ShouldShed(*route->next_hop, frame)) {
    return DropFrame(RouterDrop::kShardCongested);
  }
  if (IsAvoided(*route->next_hop)) {
    wire::Link* peer = tables_.peer_routers.SelectLink(ToNumber(slice));
    if (IsUsableDetour(peer, *route->next_hop) && TryPassToPeer(peer, frame)) return true;
  }
  SendToShard(now, *route, frame);
  return true;
}

bool Forwarder::TryForwardOutbound(Time now, const Frame& frame) {
  auto header = frame.GetHeader<wire::OutboundHeader>();
  const std::span<const SliceId> slices = tables_.routes.GetRoutedSlices();
  if ((header.slice != wire::kAnySlice || slices.empty()) &&
      TryForwardToSlice(now, header.slice, frame)) {
    return true;
  }
  if (slices.empty() || std::ranges::binary_search(slices, header.slice)) return false;
  // The host has no map, or its map names a removed slice. Any slice can look up the session.
  const uint64_t hash = MixBits(ipv4::GetAddressPair(frame.GetPayload<wire::OutboundHeader>()));
  header.slice = slices[(hash >> 32) % slices.size()];
  frame.SetHeader(header);
  return TryForwardToSlice(now, header.slice, frame);
}

bool Forwarder::TryForwardInbound(Time now, const Frame& frame) {
  const SliceId slice = tables_.routes.FindSlice(
      ipv4::GetDestinationAddress(frame.GetPayload<wire::InboundHeader>()));
  frame.SetHeader(wire::InboundHeader{slice, frame.GetHeader<wire::InboundHeader>().ingress});
  if (TryForwardToSlice(now, slice, frame)) return true;
  // Unless this worker has just started, an unknown address is unassigned, and waiting is useless.
  const bool is_unassigned = slice == wire::kAnySlice && now >= route_completion_time_;
  return is_unassigned && DropFrame(RouterDrop::kNoRoute);
}

bool Forwarder::TryForwardEgress(Time now, const Frame& frame) {
  const auto header = frame.GetHeader<wire::EgressHeader>();
  const Bytes packet = frame.GetPayload<wire::EgressHeader>();
  const uint64_t key = ipv4::GetAddressPair(packet);
  const Route* route = tables_.routes.FindRoute(header.slice);
  // Without a route this worker cannot apply the fence.
  if (route == nullptr) return TryPassToPeer(tables_.peers_with_uplink.SelectLink(key), frame);
  if (!route->AcceptsEpoch(now, header.epoch)) return DropFrame(RouterDrop::kFencedPacket);
  if (!route->prefix->Contains(ipv4::GetSourceAddress(packet)))
    return DropFrame(RouterDrop::kSpoofedSource);
  if (packet::IsStub(packet)) return TryForwardTranslatedStub(now, frame, packet);

  if (wire::Link* upstream = tables_.uplinks.SelectLink(ipv4::GetDestinationAddress(packet), key)) {
    if (IsAvoided(*upstream)) {
      wire::Link* peer = tables_.peers_with_uplink.SelectLink(key);
      if (IsUsableDetour(peer, *upstream) && TryPassToPeer(peer, frame)) return true;
    }
    upstream->ForwardFrame(frame);
    upstream->PrioritizeIfFirstPacket(packet);
  } else if (uplink_device_ != nullptr) {
    if (!tables_.is_uplink_device_usable &&
        TryPassToPeer(tables_.peers_with_uplink.SelectLink(key), frame)) {
      return true;
    }
    uplink_device_->WritePacket(packet);
  } else {
    return TryPassToPeer(tables_.peers_with_uplink.SelectLink(key), frame) ||
           (tables_.uplinks.HasLiveRoute() && DropFrame(RouterDrop::kNoUplink));
  }
  counters_.Add(RouterCounter::kPacketsToUplink);
  return true;
}

bool Forwarder::TryForwardDelivery(Time now, const Frame& frame) {
  const auto header = frame.GetHeader<wire::DeliveryHeader>();
  const Route* route = tables_.routes.FindRoute(header.slice);
  if (route != nullptr && !route->AcceptsEpoch(now, header.epoch)) {
    return DropFrame(RouterDrop::kFencedPacket);
  }
  // The first router must apply the fence, so it waits for the sender's announcement.
  if (route == nullptr && frame.pass_count == 0) return false;
  const Bytes packet = frame.GetPayload<wire::DeliveryHeader>();
  if (packet::IsStub(packet)) return TryForwardTranslatedStub(now, frame, packet);
  return TryForwardToVm(header.vm, header.ingress, frame);
}

bool Forwarder::TryForwardTranslatedStub(Time now, const Frame& frame, Bytes stub) {
  const wire::RouterWorkerId holder = PayloadStore::GetTicket(frame).router;
  if (holder != self_) {
    // A stub does not wait, because it would delay every frame for its destination.
    return TryPassToPeer(tables_.peer_routers.FindLink(holder), frame, kMaxPassCountOfStub) ||
           DropFrame(RouterDrop::kPayloadUnreachable);
  }
  const bool is_large = IsLarge(stub);
  PayloadStore& store = is_large ? large_payloads_ : payloads_;
  const std::optional<Frame> whole_frame = store.RestorePayload(frame);
  if (!whole_frame) return DropFrame(RouterDrop::kPayloadReleased);
  const bool is_forwarded =
      is_large ? TryForwardLargeFrame(now, *whole_frame, store.GetSegmentSize(frame))
               : TryForward(now, *whole_frame);
  if (is_forwarded) store.ReleasePayload(frame);
  return is_forwarded;
}

bool Forwarder::TryForwardToVm(VmId vm, wire::RouterWorkerId ingress, const Frame& frame) {
  const LocalVm* local = tables_.directory.FindLocalVm(vm);
  if (local == nullptr || !local->host->IsUp()) {
    return TryPassToPeer(SelectPeerOfVm(vm, ingress, local != nullptr), frame, kMaxPassCountToVm);
  }
  // The host may notice a second later, because its queued bundles can still claim an overload.
  if (IsAvoided(*local->host) || (local->host->IsDegraded() && frame.pass_count == 0)) {
    wire::Link* peer = SelectPeerOfVm(vm, ingress, /*is_local=*/true);
    if (IsUsableDetour(peer, *local->host) && TryPassToPeer(peer, frame, kMaxPassCountToVm))
      return true;
  }
  local->host->ForwardFrame(frame);
  counters_.Add(RouterCounter::kFramesToHosts);
  return true;
}

wire::Link* Forwarder::SelectPeerOfVm(VmId vm, wire::RouterWorkerId ingress, bool is_local) const {
  const RemoteVm* remote = tables_.directory.FindRemoteVm(vm);
  if (remote == nullptr) return nullptr;
  // The shard has avoided `ingress`, and it detects a router's failure sooner than this worker
  // does. The other workers of this router probably cannot reach the host either.
  wire::Link* peer = nullptr;
  int best_rank = -1;
  for (const wire::RouterWorkerId router : remote->routers) {
    wire::Link* link = tables_.peer_routers.FindLiveLink(router);
    if (link == nullptr) continue;
    const bool is_suspect =
        wire::AreOfOneRouter(router, ingress) || (is_local && wire::AreOfOneRouter(router, self_));
    const int rank =
        (is_suspect ? 0 : ToNumber(wire::LinkHealth::kHealthy)) + ToNumber(link->GetHealth());
    if (rank <= best_rank) continue;
    peer = link;
    best_rank = rank;
  }
  return peer;
}

bool Forwarder::TryPassToPeer(wire::Link* peer, const Frame& frame, int max_pass_count) {
  if (peer == nullptr || frame.pass_count >= max_pass_count) return false;
  peer->ForwardFrame(frame, frame.pass_count + 1);
  counters_.Add(RouterCounter::kFramesToPeerRouters);
  return true;
}

bool Forwarder::DropFrame(RouterDrop reason) {
  drops_.Add(reason);
  return true;
}

void Forwarder::HoldFrame(Time now, const Frame& frame) {
  if (!held_frames_.HoldFrame(now, frame, GetHoldDestination(frame))) {
    return drops_.Add(RouterDrop::kHoldQueueFull);
  }
  counters_.Add(RouterCounter::kFramesHeld);
  retry_time_ = std::min(retry_time_, now + kExpiryInterval);
}

}  // namespace shardnat::router
