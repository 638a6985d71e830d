#pragma once

#include <functional>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Creates the files, the network and the processes of `manifest`, adds the shards, attaches the VMs
// and waits until they can connect. Gives up once `is_cancelled` returns true. Does not clean up
// after a failure.
absl::Status StartCluster(Manifest& manifest, const std::function<bool()>& is_cancelled);

}  // namespace shardnat::cluster
