#include "router/testing/fake_shard.h"

#include "packet/checksum.h"

namespace shardnat::router {

FakeShard::FakeShard(wire::TestNetwork& network, ShardId id,
                     std::span<const wire::RouterAddress> routers)
    : TestPeer(network, {wire::MakePeerId(id, 0), 1, {wire::kTestKey}}),
      announcer(links, routers) {}

void FakeShard::Announce(Epoch epoch, wire::RouteRole role) {
  epoch_ = epoch;
  announcer.Announce({kTestSlice, kTestPrefix, epoch, role});
}

void FakeShard::OfferMap(MapVersion version, SliceId home) {
  const auto map = placement::PlacementMap::Create(
      {.version = version, .slices = {{home, kTestPrefix, 1}}, .homes = std::vector(31, home)});
  map_server_.SetMap(map.value());
  announcer.SetMapVersion(version);
}

void FakeShard::OnFrame(Time /*now*/, wire::Link& link, const wire::Frame& frame) {
  if (frame.type == wire::FrameType::kMapRequest) {
    return map_server_.HandleRequest(
        frame.body, [&](Bytes chunk) { link.SendMessage(wire::FrameType::kMapChunk, chunk); });
  }
  const bool is_outbound = frame.type == wire::FrameType::kOutbound;
  if (!is_outbound && frame.type != wire::FrameType::kInbound) return;
  ++packet_count;
  if (is_outbound) last_outbound = frame.GetHeader<wire::OutboundHeader>();
  wire::RouterWorkerId ingress =
      is_outbound ? wire::kNoRouterWorker : frame.GetHeader<wire::InboundHeader>().ingress;
  if (ingress == wire::kNoRouterWorker) ingress = last_outbound.ingress;
  wire::Link* router = announcer.SelectLink(ingress);
  if (router == nullptr) return;
  if (is_outbound) {
    const MutableBytes packet = router->SendFrame(wire::EgressHeader{epoch_, kTestSlice},
                                                  frame.GetPayload<wire::OutboundHeader>());
    Store32(&packet[packet::ipv4::kSourceOffset], kTestPrefix.base.value);
    packet::StoreIpChecksum(packet.data());
  } else {
    const wire::DeliveryHeader header{kTestVm, kTestTenant, epoch_, kTestSlice, ingress};
    const MutableBytes packet = router->SendFrame(header, frame.GetPayload<wire::InboundHeader>());
    Store32(&packet[packet::ipv4::kDestinationOffset], kTestInsideAddress.value);
    packet::StoreIpChecksum(packet.data());
  }
}

}  // namespace shardnat::router
