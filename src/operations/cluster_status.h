#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <nlohmann/json.hpp>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/counters.h"
#include "base/ids.h"
#include "operations/problem.h"
#include "store/cluster_state.h"

namespace shardnat::operations {

// Answers of the admin API, by node name.
using NodeReplies = std::map<std::string, absl::StatusOr<nlohmann::json>>;

// A link that is not up, as one of its ends sees it.
struct LinkProblem {
  std::string peer;
  std::string state;
};

struct NodeStatus {
  std::string name;                 // "shard-0", "router-1", "host-2".
  std::string error;                // Why the node did not answer; empty if it did.
  bool is_unauthenticated = false;  // The error concerns a token or certificate, so the node runs.
  bool is_unlisted = false;         // It has no known admin address, so it was not asked.
  int pid = 0;
  CounterMap counters;  // Summed over its workers, since the start of the process.
  CounterMap drops;     // Likewise, by reason.
  std::vector<LinkProblem> link_problems;
  nlohmann::json report;  // The node's whole answer to GET /v1/status; null without one.

  bool IsReachable() const { return error.empty(); }
  // Returns `fallback` if the node did not answer, or its report has no Value for `field`.
  template <typename Value>
  Value GetField(const char* field, Value fallback = {}) const {
    const auto entry = report.find(field);
    if (entry == report.end() || entry->is_null()) return fallback;
    try {
      return entry->get<Value>();
    } catch (const nlohmann::json::type_error&) {
      return fallback;
    }
  }
  bool IsReady() const { return GetField<bool>("ready"); }
  MapVersion GetMapVersion() const { return GetField<MapVersion>("map_version"); }
};

enum class ShardState : uint8_t { kActive, kDraining, kDrained, kDown, kUnknown };
std::string_view GetName(ShardState state);

struct ShardStatus {
  ShardId id{};
  ShardState state = ShardState::kDown;
  bool is_member = false;  // False before `shard add` and after `shard remove`.
  bool is_removed = false;
  bool is_draining = false;  // This and `is_drained` also apply while it is down.
  bool is_drained = false;
  bool is_evacuating = false;
  bool is_add_incomplete = false;  // It is active, but the map lacks its slices.
  bool is_ahead_of_store = false;  // It has seen records that etcd lacks.
  std::optional<Ipv4Prefix> prefix;
  std::string failure_domain;
  uint64_t session_count = 0;          // In the slices that it owns.
  bool is_session_count_known = true;  // Otherwise `session_count` omits some slices.
  int owned_slice_count = 0;
  int buddy_slice_count = 0;
  // False if it is silent and may hold slices that the two counts omit, because the latest record
  // of a slice is not known.
  bool are_slice_counts_known = true;
  CounterMap refused;  // Refused first packets by reason. Empty if it did not answer.
  NodeStatus node;

  bool HoldsSlices() const { return owned_slice_count + buddy_slice_count > 0; }
  bool IsSafeToStop() const { return are_slice_counts_known && !HoldsSlices(); }
  // Nothing depends on it, so its silence is no fault.
  bool IsStoppedAfterDrain() const {
    return state == ShardState::kDown && is_drained && IsSafeToStop();
  }
};

struct SliceStatus {
  SliceId id{};
  Ipv4Prefix prefix;
  ShardId native_shard{};
  store::SliceKind kind = store::SliceKind::kNative;
  std::set<Ipv4Prefix> prefixes{};  // All that etcd or a replica has, including `prefix`.
  ShardId owner{};
  std::optional<ShardId> buddy;
  Epoch epoch = 0;
  uint32_t reset_count = 0;
  bool is_routed =
      false;  // The owner serves it and has an uplink, and a router forwards its prefix.
  bool is_in_map = true;      // Also if etcd is silent or has no map.
  bool is_protected = false;  // Both replicas are alive and in sync.
  std::string problem;        // Why it is not routed or not protected.
  uint64_t session_count = 0;
  double closed_seconds = 0;    // For which it still takes no new session.
  bool has_lost_flows = false;  // Otherwise it is closed only for a former replica's lease.
  double port_utilization = 0;  // The fraction that is bound or in either quarantine.
  nlohmann::json report;        // The owner's whole report of the slice; null without one.

  // Whether its addresses are a part of the shard's prefix.
  bool BelongsTo(ShardId shard) const {
    return kind == store::SliceKind::kNative && native_shard == shard;
  }
  bool IsDedicated() const { return kind == store::SliceKind::kDedicatedGroup; }
  // See store::IsUnstartedGroup().
  bool IsUnstartedGroup() const {
    return kind != store::SliceKind::kNative && !buddy && !is_in_map;
  }
  bool Contains(Ipv4Address address) const;
  // Whether it, or some of its ports, must wait for the end of a former replica's lease.
  bool AwaitsLease() const;
  // Otherwise `session_count` and `port_utilization` are 0, whatever the true values.
  bool AreCountsKnown() const { return !report.is_null(); }
};

// What a drain or an evacuation still waits for.
struct RemainingWork {
  uint64_t session_count = 0;
  int replica_count = 0;
  bool is_session_count_known = true;
};

struct ClusterStatus {
  bool is_healthy = false;  // See CheckHealth().
  MapVersion map_version = 0;
  std::string store_error;  // Why etcd did not answer; the rest then comes from the nodes alone.
  std::vector<std::string> failed_store_members;  // Their endpoints.
  std::vector<ShardStatus> shards;                // Ordered by id.
  std::vector<SliceStatus> slices;                // Ordered by id.
  std::vector<NodeStatus> routers;
  std::vector<NodeStatus> hosts;  // Those that the operator's configuration lists.
  std::vector<Problem> problems;  // Derived from the fields above, the most severe first.

  // Returns nullptr for an unknown shard.
  const ShardStatus* FindShard(ShardId id) const;
  std::vector<const NodeStatus*> GetNodes() const;
  // How many slices `slices` lacks, because neither etcd nor a replica has answered.
  size_t CountUnreportedSlices() const;
  // Whether `slices` has every slice of the cluster.
  bool AreAllSlicesListed() const;
  // Whether the sum of the slices' sessions is that of the cluster.
  bool IsSessionCountKnown() const;
  // Returns kUnavailable with one of the causes, unless there are slices, each is routed and
  // protected, every running host has a path to them, and etcd has their records.
  absl::Status CheckHealth() const;
  // The shards that report a direct path to etcd's quorum.
  NodeNames ListShardsWithStoreAccess() const;
  // Whether etcd answers this process or a shard.
  bool IsStoreAvailable() const;
  // Whether etcd has answered without records that a node has seen.
  bool IsStoreBehind() const;
  // Among etcd, the shards and the routers.
  MapVersion GetNewestMapVersion() const;
  // Whether the answers contradict each other, as they do if a change fell between them.
  bool IsInconsistent() const;
  // A drain counts the sessions of the shard's prefix, and an evacuation those that it owns.
  void AddRemainingWork(const ShardStatus& shard, bool is_drain, RemainingWork& work) const;
  // The leases that the selected slices await, such as "shard-0 may still translate for 9 s".
  std::optional<std::string> DescribeAwaitedLeases(
      const std::function<bool(const SliceStatus&)>& is_selected) const;
  // Whether enough shards are active to take both replicas of a leaving shard's slices.
  bool HasSuccessors() const;
  // Returns kUnavailable with the cause if `shard` may hold a slice. A drained or evacuated shard
  // does so again while a slice has no other candidate for its buddy.
  absl::Status CheckSafeToStop(const ShardStatus& shard) const;
};

// Combines a read of etcd with the nodes' answers to GET /v1/status.
ClusterStatus BuildClusterStatus(const absl::StatusOr<store::ClusterStatePointer>& state,
                                 const NodeReplies& replies,
                                 std::vector<std::string> failed_store_members = {});

// The output of `shardnat status --json`.
nlohmann::json ToJson(const ClusterStatus& status);

}  // namespace shardnat::operations
