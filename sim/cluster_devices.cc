// The members of Cluster that carry packets between the endpoints and the nodes' devices.

#include "packet/large_packet.h"
#include "sim/cluster.h"
#include "upstream/upstream_peer.h"

namespace shardnat::sim {
namespace {

// From a host agent to its VM, and from the upstream peer to a server.
constexpr Duration kDeviceDelay = 20us;

std::vector<packet::PacketBuffer> BuildSegments(const packet::LargePacket& large) {
  std::vector<packet::PacketBuffer> segments;
  WriteSegments(large, [&](size_t size) { return MutableBytes(segments.emplace_back(size)); });
  return segments;
}

}  // namespace

void Cluster::SendFromVm(VmId vm, packet::PacketBuffer packet) {
  const Node host = GetHost(vm);
  GetWorker(host).QueueDeviceInput([this, host, vm, packet = std::move(packet)](Time now) {
    transit_checker_.RecordArrival(packet);
    GetCore<host::Agent>(host).ReceiveFromVm(now, vm, std::array{Bytes(packet)});
  });
}

void Cluster::SendFromInternet(packet::PacketBuffer packet) {
  if (options_.is_routed) return RouteFromInternet(std::move(packet));
  if (options_.has_uplink_devices) {
    return QueueUplinkInput(packet, [this, packet](Time now, router::RouterWorker& router) {
      transit_checker_.RecordArrival(packet);
      router.ReceiveFromUplink(now, std::array{Bytes(packet)});
    });
  }
  GetWorker(kUpstream).QueueDeviceInput([this, packet = std::move(packet)](Time now) {
    transit_checker_.RecordArrival(packet);
    GetCore<upstream::UpstreamPeer>(kUpstream).ReceiveFromInternet(now, std::array{Bytes(packet)});
  });
}

void Cluster::SendLargeFromVm(VmId vm, packet::PacketBuffer packet, uint16_t segment_size) {
  const Node host = GetHost(vm);
  GetWorker(host).QueueDeviceInput([=, this, packet = std::move(packet)](Time now) {
    auto& agent = GetCore<host::Agent>(host);
    const packet::LargePacket large{packet::ParsePacket(packet), segment_size};
    if (agent.TryReceiveLargeFromVm(now, vm, large)) return;
    for (const Bytes segment : BuildSegments(large)) agent.ReceiveFromVm(now, vm, {&segment, 1});
  });
}

void Cluster::SendLargeFromInternet(packet::PacketBuffer packet, uint16_t segment_size) {
  QueueUplinkInput(packet, [=](Time now, router::RouterWorker& router) {
    const packet::LargePacket large{packet::ParsePacket(packet), segment_size};
    if (router.TryReceiveLargeFromUplink(now, large)) return;
    for (const Bytes segment : BuildSegments(large)) router.ReceiveFromUplink(now, {&segment, 1});
  });
}

void Cluster::QueueUplinkInput(Bytes packet,
                               std::function<void(Time, router::RouterWorker&)> input) {
  const uint32_t server_number = packet::ipv4::GetSourceAddress(packet).value;
  const Node node = Node::Router(static_cast<int>(server_number % options_.router_count));
  GetWorker(node).QueueDeviceInput([this, node, input = std::move(input)](Time now) {
    input(now, GetCore<router::RouterWorker>(node));
  });
}

void Cluster::WriteLargePacket(MutableBytes packet, uint16_t segment_size) {
  for (const Bytes segment : BuildSegments({packet::ParsePacket(packet), segment_size})) {
    WritePacket(segment);
  }
}

// A device write is never postponed by a pause: no gateway could guard its very last instruction.
void Cluster::ForwardPacket(std::optional<VmId> vm, Bytes packet) {
  transit_checker_.CheckDeparture(packet);
  world_.ScheduleAfter(kDeviceDelay,
                       [this, vm, copy = packet::PacketBuffer(packet.begin(), packet.end())] {
                         handlers_.receive_packet(vm, copy);
                       });
}

}  // namespace shardnat::sim
