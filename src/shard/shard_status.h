#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "absl/status/status.h"
#include "base/counters.h"
#include "replication/replica_status.h"
#include "shard/host_monitor.h"
#include "slice/slice_status.h"
#include "wire/link_status.h"

namespace shardnat::shard {

enum class ShardCounter : uint8_t {
  kFramesHeld,
  kFramesRelayed,
  kFramesReplayed,
  kMapsPulledFromPeer,
  kCount,
};
std::string_view GetName(ShardCounter counter);

enum class ShardDrop : uint8_t {
  kForbiddenFrame,  // The sender's kind may not send this frame type.
  kUnknownSlice,
  kHoldQueueFull,
  kHoldTimeout,
  kRelayLimit,
  kNoRouter,
  kMalformedDatagram,
  kUnauthenticDatagram,
  kSupersededAttachment,
  kBlockedDestination,
  kStalePacket,
  kUnknownVm,
  kCloseNoticesSkipped,
  kCount,
};
std::string_view GetName(ShardDrop drop);

struct HostedSliceStatus {
  replication::ReplicaStatus replica;
  slice::SliceStatus slice;
  bool is_routed = false;  // A router forwards the slice directly to its owner.
};

// How a worker reaches the store, judged by its latest requests.
struct StoreAccess {
  bool is_direct = true;
  std::optional<ShardId> relay_shard;  // Nothing if `is_direct`, or if no peer has answered either.
};

// One worker's status. The counters cover the worker's lifetime, including slices that have left.
struct ShardStatus {
  MapVersion map_version = 0;
  bool has_healthy_router = false;
  absl::Status uplink;
  std::vector<SilentHost> silent_hosts;
  Duration overload_duration{};  // See CreditIssuer::GetOverloadDuration().
  StoreAccess store_access;
  std::vector<HostedSliceStatus> slices;  // In any role, ordered by id.
  CounterMap refusals;                    // By slice::Refusal.
  CounterMap drops;                       // By ShardDrop, and those of slice::SliceStatus.
  CounterMap counters;  // By ShardCounter, replication::Counter and slice::Activity.
  wire::LinkSetStatus links;
};

// Adds the counters of `slice` to those of `total`.
void AddSliceCounters(const slice::SliceStatus& slice, ShardStatus& total);

}  // namespace shardnat::shard
