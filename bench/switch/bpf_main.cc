// The XDP program of bench/switch/switch.h.

#include "bench/switch/routes.h"
#include "bpf/underlay.h"
#include "bpf/worker_queue_writer.h"

SHARDNAT_BPF_ARRAY(routes, shardnat::bench::SwitchRoutes);
SHARDNAT_BPF_WORKER_QUEUES(receive_queues);

namespace shardnat::bench {

// Returns the XDP action.
SHARDNAT_BPF_FUNCTION ApplyRoute(xdp_md* context, uint32_t route_index, uint32_t address_offset) {
  const bpf::Frame frame(context);
  const auto* table = bpf::FindValue<SwitchRoutes>(&routes, uint32_t{0});
  if (table == nullptr) return XDP_ABORTED;
  const SwitchRoute& route = tunnel::GetElement(*table, route_index);
  if (route.interface_index != 0) {
    // The addresses of every veth pair in bench/comparison/addresses.py.
    return bpf::SendToNextHop(frame,
                              {{2, 0, 0, 0, 0, 1}, {2, 0, 0, 0, 0, 2}, route.interface_index});
  }
  bpf::TryQueueFrame(
      &receive_queues, route.first_port + (address_offset >> route.port_shift) % route.port_count,
      {.type = bpf::RecordType::kPlainPacket}, frame, bpf::kIpOffset, bpf::Wakeup::kNever);
  return XDP_DROP;
}

SHARDNAT_XDP_PROGRAM bench_switch(xdp_md* context) {
  const bpf::Frame frame(context);
  const uint8_t* begin = frame.GetBegin();
  const auto* table = bpf::FindValue<SwitchRoutes>(&routes, uint32_t{0});
  if (table == nullptr || !bpf::IsIpv4(begin, frame.GetEnd())) return XDP_PASS;
  const uint32_t destination = Load32(begin + bpf::kIpOffset + packet::ipv4::kDestinationOffset);
#pragma GCC unroll 1
  for (uint32_t index = 0; index < table->size(); ++index) {
    const SwitchRoute& route = tunnel::GetElement(*table, index);
    const uint32_t offset = destination - route.base.value;
    if (offset < route.address_count) return ApplyRoute(context, index, offset);
  }
  return XDP_PASS;
}

}  // namespace shardnat::bench
