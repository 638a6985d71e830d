#pragma once

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Replaces the cluster key by the procedure in docs/operations.md. Every node must be running.
absl::Status RotateClusterKey(const Manifest& manifest);

}  // namespace shardnat::cluster
