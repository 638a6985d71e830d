#pragma once

// An underlay that carries XDP: a bridge in the operator's namespace, and a veth pair from it to
// each machine's eth0. See journal/routed-local-cluster.md.

#include <span>
#include <string>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

absl::Status CreateBridge(const Manifest& manifest);

// Creates the eth0 of each of `machines`, and sets it up.
absl::Status AddBridgePorts(const Manifest& manifest, std::span<const Machine> machines);

// The name of the peer of the machine's eth0.
std::string GetBridgePort(const Machine& machine);

}  // namespace shardnat::cluster
