#pragma once

// The keys and configuration files of a local cluster.

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Derives the keys of a host from the cluster's. Does nothing for other machines.
absl::Status WriteNodeKeys(const Manifest& manifest, const Machine& machine);

// Creates the directory, keys and configuration of a node that runs shardnat.
absl::Status WriteNodeFiles(const Manifest& manifest, const Machine& machine);

absl::Status WriteOperatorConfig(const Manifest& manifest);

}  // namespace shardnat::cluster
