#pragma once

#include <filesystem>
#include <memory>

#include "cluster/cluster_options.h"
#include "load/deployment/deployment.h"
#include "load/deployment/layout.h"
#include "load/record/part_group.h"

namespace shardnat::load {

// Starts a local cluster with the workload's topology and timeouts, and with the other fields of
// `options`. Destroying the result destroys the cluster.
absl::StatusOr<std::unique_ptr<Deployment>> CreateLocalDeployment(
    const Workload& workload, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options);

// Like CreateLocalDeployment(), for this part's share of a cluster on several machines. Returns
// once all parts have started their nodes. No shard is a member yet.
absl::StatusOr<std::unique_ptr<Deployment>> CreatePartDeployment(
    const Workload& workload, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options, const Layout& layout, PartGroup& parts);

// Uses the local cluster that runs in `state_directory`, and leaves it running.
absl::StatusOr<std::unique_ptr<Deployment>> OpenLocalDeployment(
    const Workload& workload, const std::filesystem::path& state_directory);

}  // namespace shardnat::load
