#pragma once

#include <cstddef>

#include "absl/status/status.h"
#include "base/time.h"

namespace shardnat::wire {

// A link is down after `miss_count` intervals of silence.
struct HeartbeatSettings {
  Duration interval{};  // At least 1 ms.
  int miss_count = 0;   // 2 to 1,000.

  Duration GetTimeout() const { return interval * miss_count; }
  bool operator==(const HeartbeatSettings&) const = default;
};

inline constexpr size_t kMinUnderlayMtu = 1'380;  // Leaves VMs an MTU of 1,280.

// Must be the same on every node of a cluster.
struct LinkSettings {
  size_t underlay_mtu = 1500;                   // 1,380 to 65,535.
  HeartbeatSettings shard_heartbeat{15ms, 4};   // Of the control links.
  size_t replay_ring_bytes = size_t{32} << 20;  // The bound on a host's copies for each router.
  // The bound on a packet's whole time in the gateway, after which its port may belong to another
  // flow. The default is below TCP's initial retransmission timeout.
  Duration max_packet_age = 900ms;
  // The time scale on which links are found slow or lossy, held down and reported. At least 8
  // heartbeat intervals.
  Duration health_period = 1s;

  bool operator==(const LinkSettings&) const = default;
};

// The VMs' MTU: 1,400 bytes at 1,500.
constexpr size_t GetTunnelMtu(size_t underlay_mtu) { return underlay_mtu - 100; }

absl::Status ValidateLinkSettings(const LinkSettings& settings);

}  // namespace shardnat::wire
