#pragma once

// Changes the membership of shards, and follows the progress of a change.

#include <functional>
#include <optional>
#include <span>
#include <string>

#include "operations/operator_client.h"
#include "os/polling.h"
#include "store/actions.h"

namespace shardnat::operations {

enum class ShardAction : uint8_t { kAdd, kDrain, kUndrain, kEvacuate, kRemove };

// The steps that an addition of shards and one of addresses share.
store::SeenSlices ListSlicesSeenByHosts(OperatorClient& client);
// Waits until the selected slices are routed, protected and out of quarantine.
absl::Status WaitForUsableSlices(OperatorClient& client,
                                 const std::function<bool(const SliceStatus&)>& is_selected,
                                 Duration timeout = os::kNoTimeout);
// Upstream drops the replies to a new prefix until its routes have arrived.
void WaitForRoutePropagation(const ClusterStatus& status);

// Creates the shards' slices, waits until they have buddies, usable ports and routes, and then
// gives them buckets in one map version. Refuses a draining, drained or evacuated shard.
absl::Status AddShards(OperatorClient& client, std::span<const ShardId> shards,
                       Duration timeout = os::kNoTimeout);

// Returns once etcd has the change, which the shards then carry out. Repeating it is harmless.
// Unless `is_forced`, kRemove refuses a shard that is not drained, or may have the only copy of
// some usage counts. `timeout` limits the wait of kAdd for its slices.
absl::Status StartShardAction(OperatorClient& client, ShardAction action,
                              std::span<const ShardId> shards, bool is_forced = false,
                              Duration timeout = os::kNoTimeout);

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
