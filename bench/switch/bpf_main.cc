// Forwards IPv4 frames by their destination address. See main.cc.

#include "bench/switch/routes.h"
#include "bpf/underlay.h"

SHARDNAT_BPF_ARRAY(routes, shardnat::bench::SwitchRoutes);

namespace shardnat::bench {

SHARDNAT_XDP_PROGRAM bench_switch(xdp_md* context) {
  const bpf::Frame frame(context);
  const uint8_t* begin = frame.GetBegin();
  const auto* table = bpf::FindValue<SwitchRoutes>(&routes, uint32_t{0});
  if (table == nullptr || !bpf::IsIpv4(begin, frame.GetEnd())) return XDP_PASS;
  const uint32_t destination = Load32(begin + bpf::kIpOffset + packet::ipv4::kDestinationOffset);
  for (size_t index = 0; index < table->size(); ++index) {
    const SwitchRoute& route = tunnel::GetElement(*table, index);
    if (destination - route.base.value >= route.address_count) continue;
    // The addresses of every veth pair in bench/comparison/addresses.py.
    return bpf::SendToNextHop(frame,
                              {{2, 0, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 1}, route.interface_index});
  }
  return XDP_DROP;
}

}  // namespace shardnat::bench
