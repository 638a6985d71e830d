#pragma once

// Changes the membership of shards, and follows the progress of a change.

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "operations/operator_client.h"

namespace shardnat::operations {

// Creates the shards' slices, waits until they have buddies, and then gives them buckets in one
// map version.
absl::Status AddShards(OperatorClient& client, std::span<const ShardId> shards);

// Without `discard_sessions`, refuses a shard that is not drained and says what would be lost.
absl::Status RemoveShard(OperatorClient& client, ShardId shard, bool discard_sessions);

// Returns OK if `action` is complete, kUnavailable with a description of what remains, or another
// error if the action has been reverted.
absl::Status CheckShardAction(const ClusterStatus& status, ShardAction action, ShardId shard);

// Returns kUnavailable while a reachable shard uses an older map than the cluster's.
absl::Status CheckMapPropagation(const ClusterStatus& status);

// Calls `report_progress`, unless it is null, whenever the description of what remains changes.
absl::Status WaitForShardAction(
    OperatorClient& client, ShardAction action, ShardId shard, Duration timeout,
    const std::function<void(const std::string&)>& report_progress = nullptr);

}  // namespace shardnat::operations
