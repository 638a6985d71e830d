// The members of Cluster that carry packets between the endpoints and the nodes' devices.

#include "packet/large_packet.h"
#include "sim/cluster.h"

namespace shardnat::sim {
namespace {

// From a host agent to its VM, and from a shard to a server.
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
    GetCore<host::HostAgent>(host).ReceiveFromVm(now, vm, std::array{Bytes(packet)});
  });
}

void Cluster::SendLargeFromVm(VmId vm, packet::PacketBuffer packet, uint16_t segment_size) {
  const Node host = GetHost(vm);
  GetWorker(host).QueueDeviceInput([=, this, packet = std::move(packet)](Time now) {
    auto& agent = GetCore<host::HostAgent>(host);
    const packet::LargePacket large{packet::ParsePacket(packet), segment_size};
    if (agent.TryReceiveLargeFromVm(now, vm, large)) return;
    for (const Bytes segment : BuildSegments(large)) agent.ReceiveFromVm(now, vm, {&segment, 1});
  });
}

void Cluster::SendLargeFromInternet(packet::PacketBuffer packet, uint16_t segment_size) {
  for (packet::PacketBuffer& segment : BuildSegments({packet::ParsePacket(packet), segment_size})) {
    SendFromInternet(std::move(segment));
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
