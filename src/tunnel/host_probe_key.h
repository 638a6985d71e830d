#pragma once

// The path from a host to a router. BPF programs include this.

#include "tunnel/format.h"
#include "tunnel/siphash.h"

namespace shardnat::tunnel {

// kNoPath if the id does not fit. Such a host sends no probes and keeps no copies.
constexpr PathIndex GetHostPath(HostId host) {
  return ToNumber(host) < ToNumber(kNoPath) ? static_cast<PathIndex>(host) : kNoPath;
}

// The key of one host's probes and of their echoes, from ClusterKey::probe_key.
inline MacKey DeriveHostProbeKey(const MacKey& probe_key, PathIndex path) {
  return SipHash<MacKey>(probe_key).Finish(ToNumber(path), sizeof(path));
}

}  // namespace shardnat::tunnel
