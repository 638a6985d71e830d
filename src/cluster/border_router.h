#pragma once

// The machine between the underlay and the namespace `internet`. It is the shards' default gateway,
// and learns the public prefixes from the routers or shards by BGP, as in docs/deployment.md.

#include <span>

#include "absl/status/statusor.h"
#include "cluster/manifest.h"

namespace shardnat::cluster {

// Links `border` to `internet`, and makes it and the routers forward.
absl::Status ConnectBorderRouter(const Manifest& manifest, const Machine& border);

// Writes the configuration of BIRD on `machine`, a BGP speaker or the border router, and starts it.
absl::StatusOr<os::ProcessIdentity> StartBird(const Manifest& manifest, const Machine& machine);

// Makes the border router accept the BGP speakers that were added to `manifest`.
absl::Status ReconfigureBorderRouter(const Manifest& manifest);

// Returns kUnavailable unless the border router, if any, spreads `prefixes` over all routers, or on
// the BGP fabric sends each to one shard.
absl::Status CheckBorderRoutes(const Manifest& manifest, std::span<const Ipv4Prefix> prefixes);

}  // namespace shardnat::cluster
