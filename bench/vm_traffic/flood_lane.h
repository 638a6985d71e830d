#pragma once

#include "absl/status/statusor.h"
#include "bench/vm_traffic/lane.h"
#include "packet/flow_types.h"

namespace shardnat::bench {

// Sends UDP datagrams or TCP SYNs of 64 bytes from a VM, to each flow in turn, and reads no reply.
absl::StatusOr<LaneResult> RunFloodLane(const LaneSettings& settings, packet::Protocol protocol);

}  // namespace shardnat::bench
