#include "upstream/upstream_peer.h"

#include "base/status.h"
#include "wire/published_state.h"
#include "wire/segment_frames.h"

namespace shardnat::upstream {
namespace {

wire::LinkSet::Config MakeLinkSetConfig(const UpstreamConfig& config) {
  return {
      .self = {wire::PeerKind::kUpstream, config.id, static_cast<uint16_t>(config.worker_index)},
      .keys = config.upstream_keys,
      .settings = config.link};
}

}  // namespace

absl::Status ValidateUpstreamConfig(const UpstreamConfig& config) {
  if (config.worker_index < 0 || config.worker_index >= wire::kMaxWorkerCount) {
    return MakeInvalidArgument("worker_index is {}, expected 0 to {}", config.worker_index,
                               wire::kMaxWorkerCount - 1);
  }
  if (config.prefixes.size() > wire::kMaxPrefixesPerUpstream) {
    return MakeInvalidArgument("prefixes has {} entries, expected at most {}",
                               config.prefixes.size(), wire::kMaxPrefixesPerUpstream);
  }
  RETURN_IF_ERROR(wire::ValidateRouters(config.routers));
  RETURN_IF_ERROR(wire::ValidateKeyRing(config.upstream_keys));
  return wire::ValidateLinkSettings(config.link);
}

UpstreamPeer::UpstreamPeer(const UpstreamConfig& config, Random random, DatagramSender& sender,
                           EventSink& events, PacketSink& internet)
    : internet_(internet),
      links_(MakeLinkSetConfig(config), std::move(random), sender, events, *this),
      routers_(links_),
      device_gate_(links_, config.link) {
  std::vector<wire::PrefixRecord> records;
  records.reserve(config.prefixes.size());
  for (const Ipv4Prefix prefix : config.prefixes) records.push_back({prefix.base, prefix.length});
  routers_.PublishState(wire::EncodeState(wire::NodeState{}, records));
  SetRouters(config.routers);
}

void UpstreamPeer::SetRouters(std::span<const wire::RouterAddress> routers) {
  routers_.SetWorkers(wire::ListRouterWorkers(routers));
}

void UpstreamPeer::Receive(Time now, std::span<const Datagram> datagrams) {
  links_.Receive(now, datagrams);
}

void UpstreamPeer::ReceiveFromInternet(Time now, std::span<const Bytes> packets) {
  const auto send_packet = [&](const packet::PacketView& /*view*/, Bytes packet) {
    wire::Link* router = routers_.SelectLink(packet::ipv4::GetAddressPair(packet));
    if (router == nullptr) {
      ++no_router_drop_count_;
      return;
    }
    router->SendFrame(wire::InboundHeader{}, packet);
    ++to_router_count_;
  };
  device_gate_.AdmitPackets(now, packets, send_packet,
                            [&](Bytes error) { internet_.WritePacket(error); });
}

bool UpstreamPeer::TryReceiveLargeFromInternet(Time now, const packet::LargePacket& packet) {
  wire::Link* router = routers_.SelectLink(packet::ipv4::GetAddressPair(packet.view.bytes));
  if (router == nullptr || !device_gate_.AdmitsSegments(now, packet)) return false;
  wire::SendSegments(*router, wire::InboundHeader{}, packet);
  to_router_count_ += packet.CountSegments();
  return true;
}

Time UpstreamPeer::Poll(Time now, InputState input_state) {
  links_.RunTimers(now, input_state);
  return links_.Flush(now);
}

UpstreamStatus UpstreamPeer::GetStatus() const {
  UpstreamStatus status{.is_ready = routers_.HasReadyRouter(),
                        .counters = {{"packets_to_internet", to_internet_count_},
                                     {"packets_to_routers", to_router_count_}},
                        .drops = {{"no_router", no_router_drop_count_}},
                        .links = links_.GetStatus()};
  device_gate_.AddDropsTo(status.drops);
  return status;
}

void UpstreamPeer::OnFrame(Time /*now*/, wire::Link& /*link*/, const wire::Frame& frame) {
  if (frame.type != wire::FrameType::kEgress) return;
  ++to_internet_count_;
  internet_.WritePacket(frame.GetPayload<wire::EgressHeader>());
}

void UpstreamPeer::OnLinkChange(Time /*now*/, wire::Link& link) { routers_.HandleLinkChange(link); }

}  // namespace shardnat::upstream
