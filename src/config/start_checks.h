// Finds, without side effects, what would keep a node with a well-formed configuration from
// starting on this machine.

#pragma once

#include "config/host_config.h"
#include "config/nic_checks.h"
#include "config/router_config.h"
#include "config/shard_config.h"

namespace shardnat::config {

// Returns `path` itself if it exists.
std::filesystem::path FindExistingAncestor(const std::filesystem::path& path);

// Fails unless a socket can be bound to the address of `endpoint`, which is the value of `key`.
absl::Status CheckLocalAddress(std::string_view key, Endpoint endpoint);

// None of these needs a port, lock or device that a running copy of the node holds. The warnings
// are about settings with which it would start, but be slow.
absl::StatusOr<Warnings> CheckMachine(const ShardConfig& config);
absl::StatusOr<Warnings> CheckMachine(const RouterConfig& config);
absl::StatusOr<Warnings> CheckMachine(const HostConfig& config);

}  // namespace shardnat::config
