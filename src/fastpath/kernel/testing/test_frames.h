#pragma once

// Runs a shard's XDP program on single frames, with no network interface.

#include "bpf/next_hop.h"
#include "fastpath/kernel/kernel_fast_path.h"
#include "fastpath/testing/test_worker.h"
#include "tunnel/datagram.h"

namespace shardnat::fastpath {

inline constexpr Endpoint kTestShardEndpoint{Ipv4Address::FromOctets(10, 64, 100, 1), 7000};
// On the loopback interface, from which test frames appear to come.
inline constexpr bpf::NextHop kTestNextHop{{2, 0, 0, 0, 0, 2}, {2, 0, 0, 0, 0, 1}, 1};

// Listens on kTestShardEndpoint, and has kTestNextHop for the internet and every TestFlow's host.
absl::StatusOr<KernelFastPath> LoadTestFastPath(const Config& config, Random& random);

tunnel::Buffer BuildPlainFrame(Bytes packet);
// From kTestRouterEndpoint to kTestShardEndpoint.
tunnel::Buffer BuildTunnelFrame(Bytes datagram);

struct ProgramResult {
  uint32_t action = 0;  // Such as XDP_TX.
  tunnel::Buffer frame;
  Duration duration{};
};

// On the calling thread's CPU.
ProgramResult RunProgram(const KernelFastPath& path, Bytes frame);

}  // namespace shardnat::fastpath
