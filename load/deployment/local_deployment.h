#pragma once

#include <filesystem>
#include <memory>

#include "cluster/cluster_options.h"
#include "load/deployment/deployment.h"

namespace shardnat::load {

// Starts a local cluster with the workload's topology and timeouts, and with the other fields of
// `options`. Destroying the result destroys the cluster.
absl::StatusOr<std::unique_ptr<Deployment>> CreateLocalDeployment(
    const Workload& workload, const std::filesystem::path& state_directory,
    cluster::ClusterOptions options);

// Uses the local cluster that runs in `state_directory`, and leaves it running.
absl::StatusOr<std::unique_ptr<Deployment>> OpenLocalDeployment(
    const Workload& workload, const std::filesystem::path& state_directory);

}  // namespace shardnat::load
