#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/counters.h"
#include "base/ids.h"

namespace shardnat::operations {

struct NodeStatus {
  std::string name;   // "shard-0", "router-1", "host-2".
  std::string error;  // Why the node did not answer; empty if it did.
  int pid = 0;
  CounterMap counters;    // Summed over its workers, since the start of the process.
  nlohmann::json report;  // The node's whole answer to GET /v1/status; null without one.

  bool IsReachable() const { return error.empty(); }
};

enum class ShardState : uint8_t { kActive, kDraining, kDrained, kDown };
std::string_view GetName(ShardState state);

struct ShardStatus {
  ShardId id{};
  ShardState state = ShardState::kDown;
  bool is_member = false;  // False before `shard add` and after `shard remove`.
  bool is_evacuating = false;
  std::optional<Ipv4Prefix> prefix;
  std::string failure_domain;
  uint64_t session_count = 0;  // In the slices that it owns.
  int owned_slice_count = 0;
  int buddy_slice_count = 0;
  CounterMap refused;  // Refused first packets by reason.
  NodeStatus node;
};

struct SliceStatus {
  SliceId id{};
  Ipv4Prefix prefix;
  ShardId native_shard{};
  ShardId owner{};
  std::optional<ShardId> buddy;
  Epoch epoch = 0;
  bool is_routed = false;     // The owner serves it and a router forwards its prefix.
  bool is_protected = false;  // Both replicas are alive and in sync.
  std::string problem;        // Why it is not routed or not protected.
  uint64_t session_count = 0;
  nlohmann::json report;  // The owner's whole report of the slice; null without one.
};

struct ClusterStatus {
  bool is_healthy = false;  // There are slices, and each is routed and protected.
  MapVersion map_version = 0;
  std::string store_error;  // Why etcd did not answer; the rest then comes from the nodes alone.
  std::vector<ShardStatus> shards;  // Ordered by id.
  std::vector<SliceStatus> slices;  // Ordered by id.
  std::vector<NodeStatus> routers;
  std::vector<NodeStatus> hosts;  // Those that the operator's configuration lists.

  // Returns nullptr for an unknown shard.
  const ShardStatus* FindShard(ShardId id) const;
};

// The output of `shardnat status --json`.
nlohmann::json ToJson(const ClusterStatus& status);

}  // namespace shardnat::operations
