#pragma once

#include <array>
#include <optional>
#include <vector>

#include "host/host_agent.h"
#include "packet/testing/packet_builder.h"
#include "router/router_worker.h"
#include "router/testing/fake_shard.h"
#include "upstream/upstream_peer.h"

namespace shardnat::router {

inline constexpr Endpoint kTestInside{kTestInsideAddress, 40000};
inline constexpr Endpoint kTestPublic{kTestPrefix.base, 40000};
inline constexpr Endpoint kTestServer{Ipv4Address::FromOctets(203, 0, 113, 1), 443};

struct PacketRecorder : PacketSink, host::VmPacketSink {
  void WritePacket(Bytes packet) override { packets.emplace_back(packet.begin(), packet.end()); }
  void WritePacket(VmId /*vm*/, Bytes packet) override { WritePacket(packet); }

  std::vector<packet::PacketBuffer> packets;
};

struct TrafficResult {
  size_t lost_count = 0;
  size_t duplicate_count = 0;
  size_t reordered_count = 0;
};

// Real routers, hosts and one upstream peer around two fake shards. After construction, shard 0
// owns kTestSlice at epoch 1, shard 1 is its backup, and kTestVm is attached to host 0.
class TestFabric {
 public:
  static constexpr int kRouterCount = 3;
  static constexpr int kHostCount = 6;

  // `router_config` needs no id, routers or keys.
  explicit TestFabric(RouterConfig router_config = {});

  static Endpoint GetEndpoint(wire::PeerKind kind, uint32_t node) {
    return wire::GetTestEndpoint({kind, node});
  }
  static wire::Attachment MakeAttachment(uint32_t host, uint32_t move_counter,
                                         const wire::Key& key = wire::kTestKey);

  // Each replaces a running node, as a crash and restart does.
  void StartRouter(uint16_t router, PacketSink* uplink = nullptr);
  void StartHost(uint32_t host, Duration map_delay = 0s);

  // Each runs the network for 500 us after sending.
  void SendFromVm(uint32_t host, const packet::PacketSpec& spec);
  void SendFromInternet(const packet::PacketSpec& spec);
  // Sends one packet per millisecond in each direction between the VM on `host` and the server,
  // then waits 200 ms for the last ones. Aborts if a packet arrives with another payload.
  TrafficResult ExchangePackets(Duration duration, uint32_t host = 0);
  // Summed over the routers.
  uint64_t GetRouterDropCount(const std::string& reason) const;

  wire::TestNetwork network;
  RouterConfig config;
  PacketRecorder internet;
  std::array<PacketRecorder, kHostCount> vm_devices;
  std::array<std::optional<RouterWorker>, kRouterCount> routers;
  std::array<std::optional<host::HostAgent>, kHostCount> hosts;
  std::array<std::optional<FakeShard>, 2> shards;
  std::optional<upstream::UpstreamPeer> upstream;

 private:
  Random random_{1};
};

}  // namespace shardnat::router
