#include "fabric/router.h"

#include <algorithm>

#include "base/mix_bits.h"
#include "packet/fragmenter.h"
#include "packet/responses.h"

namespace shardnat::fabric {
namespace {

constexpr Time kAtOnce = Time::min();
// Hosts leave a router whose worker has not run for this long. It exceeds the idle probe interval.
constexpr Duration kWorkerTimeout = 250ms;
// The XDP program outlives its worker by this long, in which hosts and BGP leave the router.
constexpr Duration kProgramTimeout = 10s;
// Bounds the later losses that duplicated answers can hide.
constexpr int kMaxSurplusUplinkAnswerCount = 10;

}  // namespace

Router::Router(const Settings& settings, const TableSet& tables, Random random,
               DatagramSender& sender, EventSink& events, PacketSink* uplink)
    : id_(settings.id),
      tables_(tables),
      uplink_(uplink),
      sender_(sender),
      links_({.self = wire::MakePeerId(settings.id, 0),
              .keys = settings.cluster_keys,
              .settings = settings.link},
             random.Fork(), sender, events, *this),
      stall_detector_(settings.link.max_packet_age),
      next_hops_(settings, tables, random.Fork(), output_, events),
      routes_(settings, tables, next_hops_),
      packet_path_(settings, tables, routes_, output_),
      uplink_quality_(settings.link.health_period) {
  SetRouters(settings.routers);
}

void Router::Receive(Time now, std::span<const Datagram> datagrams) {
  link_datagrams_.clear();
  for (const Datagram& datagram : datagrams) {
    const auto hop = tunnel::ReadHeader<tunnel::HopHeader>(datagram.bytes);
    if (hop && hop->type == tunnel::Type::kEcho) {
      if (!next_hops_.HandleEcho(now, datagram)) ++drops_["authentication_failed"];
    } else if (datagram.socket == SocketIndex::kPrimary) {
      link_datagrams_.push_back(datagram);
    } else if (stall_detector_.IsInputStale(now)) {
      ++drops_["stale_packet"];
    } else {
      packet_path_.ForwardDatagram(now, now, datagram.source, datagram.bytes);
    }
  }
  links_.Receive(now, link_datagrams_);
}

void Router::ReceivePlainPackets(Time now, Time arrival_time, std::span<const Bytes> packets) {
  if (stall_detector_.IsInputStale(now)) {
    drops_["stale_device_packet"] += packets.size();
    return;
  }
  const size_t mtu = wire::GetTunnelMtu(links_.GetSettings().underlay_mtu);
  for (const Bytes bytes : packets) {
    const packet::PacketView packet = packet::ParsePacket(bytes);
    if (!packet.IsValid()) {
      ++drops_[packet.kind == packet::PacketKind::kMalformed ? "malformed_packet"
                                                             : "unsupported_packet"];
    } else if (packet.bytes.size() > mtu && packet.HasDontFragment()) {
      RejectOversizePacket(now, packet, mtu);
    } else {
      packet::ForEachFragment(packet, mtu, [&](Bytes part) {
        packet_path_.ForwardPlainPacket(now, arrival_time, part);
      });
    }
  }
}

void Router::RejectOversizePacket(Time now, const packet::PacketView& packet, size_t mtu) {
  ++drops_["packet_too_big"];
  RateLimiter& source_limiter =
      icmp_source_limiters_[MixBits(packet.GetSourceAddress().value) % kIcmpSourceBucketCount];
  if (uplink_ == nullptr || !source_limiter.TryTakeToken(now) || !icmp_limiter_.TryTakeToken(now)) {
    return;
  }
  packet::ResponseBuffer buffer;
  const Bytes error = packet::BuildIcmpError(packet, packet::IcmpError::kFragmentationNeeded,
                                             packet.GetDestinationAddress(), buffer, mtu);
  if (!error.empty()) uplink_->WritePacket(error);
}

Time Router::Poll(Time now, InputState input_state) {
  links_.RunTimers(now, input_state);
  const Time probe_time = next_hops_.Poll(now);
  if (next_hops_.TakeStateChange() || now >= route_update_time_) UpdateRoutes(now);
  packet_path_.QueueCopies(next_hops_.TakeReplays());
  const Time queue_time = packet_path_.Poll(now);
  tunnel::StoreShared(tables_.router->forwarding_end_ns,
                      (now + kProgramTimeout).time_since_epoch().count());
  tunnel::StoreShared(tables_.router->heartbeat_end_ns,
                      (now + kWorkerTimeout).time_since_epoch().count());
  output_.Flush(sender_);
  const Time drain_time = stall_detector_.RecordPoll(now, input_state) ? now : kNever;
  return std::min({drain_time, probe_time, queue_time, route_update_time_, links_.Flush(now)});
}

void Router::SetKeys(const wire::KeyRing& keys) {
  links_.SetKeys(keys);
  next_hops_.SetKeys(keys);
}

void Router::SetRouters(std::span<const wire::RouterAddress> routers) {
  tables_.router->routers.SetRouters(routers);
  peers_.clear();
  for (const wire::RouterAddress& router : routers) {
    if (router.id == id_) continue;
    peers_.push_back({.name = ToString(router.id),
                      .is_router = true,
                      .endpoint = GetWorkerEndpoint(router.endpoint, 0, SocketIndex::kSecondary)});
  }
  route_update_time_ = kAtOnce;
}

void Router::BeginShutdown() {
  is_shutting_down_ = true;
  route_update_time_ = kAtOnce;
}

Duration Router::GetUplinkProbeTimeout(Duration health_period) {
  return std::max(kMinUplinkProbeTimeout, tunnel::PathQuality(health_period).GetMaxRoundTrip());
}

void Router::RecordUplinkProbe(Time now, int answer_count) {
  uplink_quality_.RecordProbe(now);
  ++unanswered_uplink_probe_count_;
  if (answer_count > 0) {
    // Jitter leaves one interval without an answer, and gives an earlier or later one two.
    const int missing_count = std::exchange(unanswered_uplink_probe_count_, 0) - answer_count -
                              surplus_uplink_answer_count_;
    surplus_uplink_answer_count_ = std::clamp(-missing_count, 0, kMaxSurplusUplinkAnswerCount);
    uplink_quality_.RecordEcho(now, /*round_trip=*/{}, 1 + std::max(missing_count, 0));
  }
  is_uplink_degraded_ = uplink_quality_.IsDegraded(now);
}

std::vector<RoutedPrefix> Router::GetRoutedPrefixes() const {
  std::vector<RoutedPrefix> prefixes = routes_.GetRoutedPrefixes();
  for (RoutedPrefix& prefix : prefixes) prefix.is_healthy &= !is_uplink_degraded_;
  return prefixes;
}

std::vector<NextHopStatus> Router::GetNextHops() const {
  std::vector<NextHopStatus> next_hops;
  for (const auto& [index, next_hop] : next_hops_.GetNextHops()) {
    next_hops.push_back({next_hop.identity, next_hops_.GetState(index).health});
  }
  return next_hops;
}

RouterStatus Router::GetStatus() const {
  RouterStatus status{
      .is_ready = GetRouteCount() != 0,
      .is_impaired = GetRouteCount() != 0 && (routes_.HasUnhealthyRoute() || is_uplink_degraded_),
      .routes = routes_.GetStatus(),
      .next_hops = GetNextHops(),
      .counters = {{"probes_sent", next_hops_.GetProbeCount()},
                   {"next_hop_failures", next_hops_.GetFailureCount()},
                   {"route_changes", routes_.GetRouteChangeCount()}},
      .drops = drops_,
      .links = links_.GetStatus()};
  for (const auto& [peer, link] : shard_links_) {
    const std::optional<wire::ShardState> state = wire::DecodeShardState(link->GetPeerState());
    if (state) status.map_version = std::max(status.map_version, state->map_version);
  }
  packet_path_.AddCounters(status.counters, status.drops);
  return status;
}

void Router::OnFrame(Time /*now*/, wire::Link& /*link*/, const wire::Frame& /*frame*/) {
  ++drops_["forbidden_frame"];
}

void Router::OnLinkChange(Time now, wire::Link& link) {
  const wire::PeerId peer = link.GetPeer();
  if (peer.kind != wire::PeerKind::kShard) return;
  route_update_time_ = kAtOnce;
  shard_links_.erase(peer);
  if (!link.IsUp()) return routes_.HandleLinkLoss(now, peer);
  const Endpoint endpoint = link.GetStatus().endpoint;
  const std::optional<NextHopIndex> next_hop = FindOrAddNextHop(
      now,
      {ToString(static_cast<ShardId>(peer.node)),
       /*is_router=*/false,
       link.GetPeerIncarnation(),
       {endpoint.address, static_cast<uint16_t>(endpoint.port - peer.worker * kSocketsPerWorker)}});
  route_update_time_ = kAtOnce;
  if (!next_hop) {
    ++drops_["link_limit"];
    return;
  }
  shard_links_[peer] = &link;
  const std::optional<wire::ShardState> state = wire::DecodeShardState(link.GetPeerState());
  if (!state) {
    ++drops_["malformed_message"];
    return;
  }
  routes_.SetAnnouncements(now, peer, Route{endpoint.address, endpoint.port, *next_hop}, *state);
}

std::optional<NextHopIndex> Router::FindOrAddNextHop(Time now, const NextHopIdentity& identity) {
  bool is_replacement = false;
  for (const auto& [index, next_hop] : next_hops_.GetNextHops()) {
    if (next_hop.identity == identity) return index;
    if (next_hop.identity.name == identity.name ||
        next_hop.identity.endpoint == identity.endpoint) {
      routes_.RemoveAnnouncers(index);
      is_replacement = true;
    }
  }
  if (is_replacement) UpdateRoutes(now);
  return next_hops_.AddNextHop(now, identity);
}

void Router::UpdatePeers(Time now) {
  std::vector<NextHopIdentity> missing_peers = peers_;
  const auto& next_hops = next_hops_.GetNextHops();
  for (auto entry = next_hops.begin(); entry != next_hops.end();) {
    const auto& [index, next_hop] = *entry++;
    if (next_hop.identity.is_router && std::erase(missing_peers, next_hop.identity) == 0) {
      tables_.SetDetour(Route());
      next_hops_.RemoveNextHop(index);
    }
  }
  for (const NextHopIdentity& peer : missing_peers) next_hops_.AddNextHop(now, peer);
}

void Router::UpdateRoutes(Time now) {
  UpdatePeers(now);
  route_update_time_ = routes_.Update(now);
  const auto& next_hops = next_hops_.GetNextHops();
  for (auto entry = next_hops.begin(); entry != next_hops.end();) {
    const auto& [index, next_hop] = *entry++;
    if (!next_hop.identity.is_router && !routes_.HasAnnouncer(index)) {
      next_hops_.RemoveNextHop(index);
    }
  }
  packet_path_.HandleRouteChange();
  wire::RouterState state{GetRouteCount(), GetRouteCount() == 0 || routes_.HasUnhealthyRoute()};
  const bool is_failing = GetRouteCount() == 0 || routes_.HasFailingRoute();
  tunnel::StoreShared(tables_.router->route_count, GetRouteCount());
  tunnel::StoreShared(tables_.router->impairment,
                      (state.is_impaired ? tunnel::Probe::kUnhealthyRouteFlag : 0) |
                          (is_failing ? tunnel::Probe::kFailingRouteFlag : 0) |
                          routes_.GetUnhealthyRouteCount() * tunnel::Probe::kUnhealthyRouteUnit);
  for (const auto& [peer, link] : shard_links_) {
    const RouteTable::PathFault fault = routes_.GetPathFault(peer);
    state.is_path_degraded = fault == RouteTable::PathFault::kDegraded;
    state.is_path_congested = fault == RouteTable::PathFault::kCongested;
    const tunnel::NextHopState path = routes_.GetPathState(peer);
    state.is_path_dropping = path.is_dropping;
    state.has_full_queue = path.has_full_queue;
    link->PublishState(AsBytes(wire::EncodeState(state)));
  }
}

}  // namespace shardnat::fabric
