#pragma once

// The settings whose values `shardnat status` compares between nodes.

#include <map>
#include <string>

#include "fabric/settings.h"
#include "host/host_config.h"
#include "shard/shard_config.h"

namespace shardnat::config {

// From a key of docs/configuration.md to its value, with defaults and in a canonical form. A node
// lists only the keys that it uses.
using SharedSettings = std::map<std::string, std::string>;

SharedSettings ListSharedSettings(const shard::ShardConfig& config);
SharedSettings ListSharedSettings(const fabric::Settings& config);
SharedSettings ListSharedSettings(const host::HostConfig& config);

}  // namespace shardnat::config
