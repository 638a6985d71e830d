// The members of Cluster that carry packets between the endpoints and the nodes' devices.

#include "packet/large_packet.h"
#include "sim/cluster.h"

namespace shardnat::sim {
namespace {

// Between a host and its VM, and from a shard to a server.
constexpr Duration kDeviceDelay = 20us;

std::vector<packet::PacketBuffer> BuildSegments(const packet::LargePacket& large) {
  std::vector<packet::PacketBuffer> segments;
  WriteSegments(large, [&](size_t size) { return MutableBytes(segments.emplace_back(size)); });
  return segments;
}

}  // namespace

void Cluster::SendFromVm(VmId vm, packet::PacketBuffer packet) {
  SendLargeFromVm(vm, std::move(packet), /*segment_size=*/0);
}

void Cluster::SendLargeFromVm(VmId vm, packet::PacketBuffer packet, uint16_t segment_size) {
  world_.ScheduleAfter(kDeviceDelay, [=, this, host = GetHost(vm), packet = std::move(packet)] {
    HostKernel* kernel = FindHostKernel(host);
    if (kernel == nullptr) return;
    if (segment_size == 0) transit_checker_.RecordArrival(packet);
    kernel->TakeVmPacket(vm, packet, segment_size);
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
