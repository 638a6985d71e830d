#pragma once

#include <functional>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Creates the files and the network of `manifest`. Does not clean up after a failure.
absl::Status PrepareCluster(const Manifest& manifest);

// Also creates the processes, adds the shards, attaches the VMs
// and waits until they can connect. Gives up once `is_cancelled` returns true. Does not clean up
// after a failure.
absl::Status StartCluster(Manifest& manifest, const std::function<bool()>& is_cancelled);

}  // namespace shardnat::cluster
