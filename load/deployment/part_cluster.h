#pragma once

#include <filesystem>

#include "cluster/local_cluster.h"
#include "load/deployment/layout.h"
#include "load/record/part_group.h"

namespace shardnat::load {

// Creates the files and namespaces of this part's share of the cluster that `options` describe,
// with the keys of part 0. Starts no node. `options.shard_count` includes the spare shards.
absl::StatusOr<cluster::LocalCluster> CreatePartCluster(
    const Layout& layout, PartGroup& parts, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options);

}  // namespace shardnat::load
