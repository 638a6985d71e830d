#pragma once

#include "absl/status/statusor.h"
#include "bench/vm_traffic/lane.h"

namespace shardnat::bench {

// Sends UDP datagrams from a VM to each flow in turn. The same thread is the server that returns
// them, so a round trip includes no wakeup of an endpoint. A wrong datagram is an error.
absl::StatusOr<LaneResult> RunEchoLane(const LaneSettings& settings);

}  // namespace shardnat::bench
