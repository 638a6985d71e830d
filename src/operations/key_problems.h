#pragma once

// Finds the shards and routers that would drop VMs' packets for lack of a cluster key.

#include <vector>

#include "operations/cluster_status.h"

namespace shardnat::operations {

// Compares the keys of routers and member shards with those of the listed hosts' attachments.
std::vector<Problem> DetectKeyProblems(const ClusterStatus& status);

// Fails if `shard` lacks a key that is in use, or may be on an unlisted host.
absl::Status CheckKeysOfNewShard(const ClusterStatus& status, const NodeStatus& shard);

}  // namespace shardnat::operations
