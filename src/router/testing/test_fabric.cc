#include "router/testing/test_fabric.h"

#include <set>

#include "base/check.h"

namespace shardnat::router {
namespace {

using wire::PeerKind;

// Every other one is large enough for a router to keep.
std::string MakePayload(uint32_t sequence) {
  return std::string(sequence % 2 * size_t{1000}, static_cast<char>(sequence)) + ".";
}

}  // namespace

TestFabric::TestFabric(RouterConfig router_config) : config(std::move(router_config)) {
  config.cluster_keys = {wire::kTestKey};
  for (uint16_t router = 0; router < kRouterCount; ++router) {
    config.routers.push_back({RouterId{router}, GetEndpoint(PeerKind::kRouter, router)});
  }
  for (int router = 0; router < kRouterCount; ++router) StartRouter(router);
  for (int host = 0; host < kHostCount; ++host) StartHost(host);
  SHARDNAT_CHECK(hosts[0]->AttachVm(MakeAttachment(0, 0)).ok());

  shards[0].emplace(network, ShardId{0}, config.routers).Announce(1, wire::RouteRole::kOwner);
  shards[1].emplace(network, ShardId{1}, config.routers).Announce(1, wire::RouteRole::kBackup);
  shards[1]->OfferMap(1, kTestSlice);

  const upstream::UpstreamConfig upstream_config{
      .routers = config.routers,
      .upstream_keys = wire::DeriveNodeKeys(config.cluster_keys, PeerKind::kUpstream, 0),
      .prefixes = {{Ipv4Address::FromOctets(203, 0, 113, 0), 24}}};
  const Endpoint endpoint = GetEndpoint(PeerKind::kUpstream, 0);
  upstream.emplace(upstream_config, random_.Fork(), network.GetSender(endpoint), network, internet);
  network.SetCore(endpoint, &*upstream);
  network.RunFor(config.route_delay + config.link.shard_heartbeat.GetTimeout() + 1ms);
}

wire::Attachment TestFabric::MakeAttachment(uint32_t host, uint32_t move_counter,
                                            const wire::Key& key) {
  return wire::SignAttachment(
      key, {kTestVm, kTestTenant, kTestInsideAddress, HostId{host}, move_counter});
}

void TestFabric::StartRouter(uint16_t router, PacketSink* uplink) {
  const Endpoint endpoint = GetEndpoint(PeerKind::kRouter, router);
  config.id = RouterId{router};
  routers[router].emplace(config, 0, random_.Fork(), network.GetSender(endpoint), network, uplink);
  network.SetCore(endpoint, &*routers[router]);
}

void TestFabric::StartHost(uint32_t host, Duration map_delay) {
  const Endpoint endpoint = GetEndpoint(PeerKind::kHost, host);
  const host::HostConfig host_config{
      .id = HostId{host},
      .routers = config.routers,
      .host_keys = wire::DeriveNodeKeys(config.cluster_keys, PeerKind::kHost, host),
      .link = config.link,
      .map_delay = map_delay};
  hosts[host].emplace(host_config, random_.Fork(), network.GetSender(endpoint), network,
                      vm_devices[host]);
  network.SetCore(endpoint, &*hosts[host]);
}

void TestFabric::SendFromVm(uint32_t host, const packet::PacketSpec& spec) {
  const packet::PacketBuffer packet = packet::BuildPacket(spec);
  hosts[host]->ReceiveFromVm(network.GetTime(), kTestVm, std::array{Bytes(packet)});
  network.RunFor(500us);
}

void TestFabric::SendFromInternet(const packet::PacketSpec& spec) {
  const packet::PacketBuffer packet = packet::BuildPacket(spec);
  upstream->ReceiveFromInternet(network.GetTime(), std::array{Bytes(packet)});
  network.RunFor(500us);
}

TrafficResult TestFabric::ExchangePackets(Duration duration, uint32_t host) {
  internet.packets.clear();
  vm_devices[host].packets.clear();
  const uint32_t sent_count = duration / 1ms;
  for (uint32_t sequence = 0; sequence < sent_count; ++sequence) {
    packet::PacketSpec spec{.source = kTestServer,
                            .destination = kTestPublic,
                            .sequence = sequence,
                            .payload = MakePayload(sequence)};
    SendFromInternet(spec);
    spec.source = kTestInside;
    spec.destination = kTestServer;
    SendFromVm(host, spec);
  }
  network.RunFor(200ms);
  TrafficResult result;
  for (const PacketRecorder* recorder : {&internet, &vm_devices[host]}) {
    const std::set distinct(recorder->packets.begin(), recorder->packets.end());
    result.lost_count += sent_count - distinct.size();
    result.duplicate_count += recorder->packets.size() - distinct.size();
    uint32_t highest_sequence = 0;
    for (const packet::PacketBuffer& packet : recorder->packets) {
      const Bytes segment = Bytes(packet).subspan(packet::ipv4::kMinHeaderSize);
      const uint32_t sequence = Load32(&segment[packet::tcp::kSequenceOffset]);
      SHARDNAT_CHECK(AsStringView(segment.subspan(packet::tcp::kMinHeaderSize)) ==
                     MakePayload(sequence));
      result.reordered_count += sequence < highest_sequence ? 1 : 0;
      highest_sequence = std::max(highest_sequence, sequence);
    }
  }
  return result;
}

uint64_t TestFabric::GetRouterDropCount(const std::string& reason) const {
  uint64_t count = 0;
  for (const auto& router : routers) count += router->GetStatus().drops.at(reason);
  return count;
}

}  // namespace shardnat::router
