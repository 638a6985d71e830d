#pragma once

// What the shards hold.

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
  // A shard of 0.7.0 reports none of the following.
  std::optional<Incarnation> incarnation;  // Of the files that the shard writes now.
  uint64_t ledger_sequence = 0;
  Minute retention_length = 0;
  std::optional<Minute> step_minute;  // See StepDetector.

  bool SupportsLedger() const { return incarnation.has_value(); }
};

nlohmann::json ToJson(const Inventory& inventory);
absl::StatusOr<Inventory> ParseInventory(const nlohmann::json& json);

// Of the shards that have answered.
using Inventories = std::map<ShardId, Inventory>;

// The shards with an undamaged copy of each name.
using HolderIndex = absl::btree_map<FileName, std::vector<ShardId>>;
HolderIndex IndexHolders(const Inventories& inventories);

// The highest version of each file. Omits pinned and replaced files. A damaged copy counts only if
// its last minute is in `open_period`: otherwise its counts would move, and fail an intact minute.
std::vector<FileName> ListLatestFiles(const Inventories& inventories, Period open_period);

std::vector<ShardId> ListSilentMembers(const store::ClusterState& state,
                                       const Inventories& inventories);
// The shards of which more than the last seconds may be on silent members only.
std::vector<ShardId> ListUncoveredSources(const store::ClusterState& state,
                                          const Inventories& inventories);
// The minute in which the clocks of most shards have stepped forward, or else UINT32_MAX.
Minute FindCommonStepMinute(const Inventories& inventories);

// Returns other members that together hold every count that `shard` holds or, if it has not
// answered, must hold. Fails with kUnavailable if some count may be on `shard` alone. The inventory
// of `shard` should be the oldest, because the others' files gain versions.
absl::StatusOr<std::set<ShardId>> FindOtherHolders(const store::ClusterState& state,
                                                   const Inventories& inventories, ShardId shard);

}  // namespace shardnat::usage
