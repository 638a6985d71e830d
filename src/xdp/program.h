#pragma once

// The BPF instructions of the two filters. They are generated here, with their constants inlined,
// so that the build needs no BPF compiler.

#include <linux/bpf.h>

#include <vector>

#include "base/address.h"

namespace shardnat::xdp {

// A key of the longest-prefix-match map of destinations.
struct DestinationKey {
  uint32_t prefix_length = 0;
  uint32_t address = 0;  // Network byte order.
};

// The map parameters are file descriptors. See Filter for what the programs select.
std::vector<bpf_insn> BuildUdpPortProgram(Endpoint first_endpoint, int port_stride, int socket_map);
std::vector<bpf_insn> BuildDestinationProgram(int destination_map, int socket_map);

}  // namespace shardnat::xdp
