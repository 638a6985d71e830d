#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/counters.h"
#include "base/ids.h"
#include "base/time.h"
#include "wire/link_status.h"

namespace shardnat::router {

enum class RouterCounter : uint8_t {
  kFramesToShards,
  kFramesToHosts,
  kPacketsToUplink,
  kFramesToPeerRouters,
  kFramesHeld,
  kPayloadsStored,
  kPayloadStoreOverflows,
  kCount,
};
std::string_view GetName(RouterCounter counter);

enum class RouterDrop : uint8_t {
  kFencedPacket,
  kFencedAnnouncement,
  kForbiddenFrame,  // The sender's kind may not send this frame type.
  kMalformedMessage,
  kInvalidAttachment,
  kNotAttached,
  kSpoofedSource,
  kBlockedDestination,
  kNoRoute,
  kNoUplink,
  kVmUnreachable,
  kHoldQueueFull,
  kShardCongested,
  kTruncatedPacket,
  kPayloadUnreachable,  // The router worker that has the payload of a stub does not answer.
  kPayloadReleased,     // A stub is a duplicate, or has returned too late.
  kOverloadSyn,         // Counts refused connections.
  kOverloadRepeatedSyn,
  kOverloadFlood,
  kCount,
};
std::string_view GetName(RouterDrop drop);

struct RouteStatus {
  SliceId slice{};
  Ipv4Prefix prefix;
  Epoch epoch = 0;
  std::optional<ShardId> owner;  // Empty unless reachable, as is `backup`.
  std::optional<ShardId> backup;
  std::optional<ShardId> next_hop;
  Time next_hop_change_time;  // On the router's clock.
};

struct AttachmentStatus {
  VmId vm{};
  HostId host{};
  bool is_host_up = false;
};

struct RouterStatus {
  bool is_ready = false;  // Has a route and is not shutting down.
  bool has_uplink = false;
  bool is_impaired = false;  // See HealthReporter::IsImpaired().
  MapVersion map_version = 0;
  std::vector<RouteStatus> routes;  // Ordered by slice.
  bool is_full_mesh = false;        // If so, all workers count the same hosts and VMs.
  size_t host_count = 0;            // Hosts whose link to this worker is up.
  size_t stale_host_count = 0;      // Those among them that use a map older than `map_version`.
  size_t attached_vm_count = 0;     // VMs registered with this worker.
  size_t remote_vm_count = 0;       // VMs registered with any other router worker.
  CounterMap counters;              // By RouterCounter.
  CounterMap drops;                 // By RouterDrop.
  wire::LinkSetStatus links;
  std::vector<Ipv4Prefix> blocked_destinations;  // Besides the special-purpose addresses.
};

}  // namespace shardnat::router
