#pragma once

// The path from a host to a router. BPF programs include this.

#include "tunnel/format.h"
#include "tunnel/siphash.h"

namespace shardnat::tunnel {

// Two hosts with one path disturb each other's counts, so their routers seem lossy to them.
constexpr PathIndex GetHostPath(HostId host) {
  return static_cast<PathIndex>(ToNumber(host) % ToNumber(kFirstRouterPath));
}

// The key of one host's probes and of their echoes, from ClusterKey::probe_key.
inline MacKey DeriveHostProbeKey(const MacKey& probe_key, PathIndex path) {
  return SipHash<MacKey>(probe_key).Finish(ToNumber(path), sizeof(path));
}

}  // namespace shardnat::tunnel
