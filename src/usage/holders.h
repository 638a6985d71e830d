#pragma once

#include <vector>

#include "store/cluster_state.h"

namespace shardnat::usage {

// The first two shards of RankHolders() must hold a shard's files.
inline constexpr size_t kCopyCount = 2;

// Returns all members, in the order in which they are asked to hold the files of `source`: first
// `source` itself, unless it has been removed, and then those outside the first one's failure
// domain.
std::vector<ShardId> RankHolders(const store::ClusterState& state, ShardId source);

std::vector<ShardId> SelectHolders(const store::ClusterState& state, ShardId source);

}  // namespace shardnat::usage
