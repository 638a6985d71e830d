#pragma once

#include <span>
#include <string>

#include "absl/status/status.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Starts the node of `machine` and stores its identity in machine.process. `settings` follow those
// of the cluster. Also starts the BIRD of a router, unless it is running.
absl::Status StartNodeProcess(const Manifest& manifest, Machine& machine,
                              std::span<const std::string> settings = {});

// The error quotes the end of the node's log.
absl::Status CheckNodeIsAlive(const Manifest& manifest, const Machine& machine);

// Waits for the node's admin API, and fails only if the node exits. A shard's timeout is short: it
// does not answer before it has reached etcd, which may be down. Returns at once for etcd and BIRD.
absl::Status WaitForNodeStart(const Manifest& manifest, const Machine& machine);

// Fails with kUnavailable unless the API on `machine` accepts the cluster's token.
absl::Status CheckApiIsReady(const Manifest& manifest, const Machine& machine);

}  // namespace shardnat::cluster
