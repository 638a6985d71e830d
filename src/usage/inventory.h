#pragma once

// What the shards hold, and which of them a query must ask for which file.

#include <map>
#include <set>
#include <string>
#include <vector>

#include "store/cluster_state.h"
#include "usage/file_store.h"

namespace shardnat::usage {

struct Inventory {
  std::vector<StoredFile> files;
  std::set<ShardId> synchronized_sources;  // See Replicator.
  // The shard's counts before this minute will not change, and no push of them is pending.
  Minute open_minute = 0;
  Minute first_retained_minute = 0;
  Minute next_file_start = UINT32_MAX;  // The first minute after the period that a file covers.
};

nlohmann::json ToJson(const Inventory& inventory);
absl::StatusOr<Inventory> ParseInventory(const nlohmann::json& json);

// Of the shards that have answered.
using Inventories = std::map<ShardId, Inventory>;

struct ReadPlan {
  // Every count that a shard holds is in exactly one of these, which are in the order of time.
  std::map<ShardId, std::vector<FileName>> files;
  std::vector<ShardId> silent_members;
  // Why counts may be missing, other than the last seconds of a silent shard.
  std::vector<std::string> gaps;
};

ReadPlan PlanRead(const store::ClusterState& state, const Inventories& inventories);

// Returns other members that together hold every count that `shard` holds or, if it has not
// answered, must hold. Fails with kUnavailable if some count may be on `shard` alone. The inventory
// of `shard` should be the oldest, because the others' files gain versions.
absl::StatusOr<std::set<ShardId>> FindOtherHolders(const store::ClusterState& state,
                                                   const Inventories& inventories, ShardId shard);

}  // namespace shardnat::usage
