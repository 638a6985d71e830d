#pragma once

#include "absl/status/statusor.h"
#include "bench/vm_traffic/lane.h"

namespace shardnat::bench {

enum class FloodKind : uint8_t { kUdp, kSyn, kAck };

// Sends packets from a VM to each flow in turn, and reads no reply. A `packet_size` of 0 gives 40
// bytes.
absl::StatusOr<LaneResult> RunFloodLane(const LaneSettings& settings, FloodKind kind);

}  // namespace shardnat::bench
