#pragma once

#include <span>
#include <string>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Starts the node of `machine` and stores its identity in machine.process. `settings` follow those
// of the cluster.
absl::Status StartNodeProcess(const Manifest& manifest, Machine& machine,
                              std::span<const std::string> settings = {});

// The error quotes the end of the node's log.
absl::Status CheckNodeIsAlive(const Manifest& manifest, const Machine& machine);

// Waits until the node's admin API answers. Returns at once for etcd, which has none.
absl::Status WaitUntilNodeAnswers(const Manifest& manifest, const Machine& machine);

}  // namespace shardnat::cluster
