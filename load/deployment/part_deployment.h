#pragma once

#include <filesystem>
#include <memory>

#include "load/deployment/layout.h"

namespace shardnat::load {

// Starts the nodes of one part of `layout`. `state_directory` holds operator.toml and receives the
// nodes' logs. Destroying the result kills the nodes that it started.
absl::StatusOr<std::unique_ptr<Deployment>> StartPartDeployment(
    const Workload& workload, const Layout& layout, size_t part_index,
    const std::filesystem::path& state_directory);

}  // namespace shardnat::load
