#pragma once

// Distributes ClusterOptions::settings to the nodes, whose files must exist.

#include <string>
#include <vector>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// The settings, as "KEY=VALUE", whose scope includes the node and whose key it knows.
std::vector<std::string> GetNodeSettings(const Manifest& manifest, const Machine& machine);

// Fails if a setting reaches no node, or if a node would refuse its settings.
absl::Status CheckSettings(const Manifest& manifest);

}  // namespace shardnat::cluster
