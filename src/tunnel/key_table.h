#pragma once

// The cluster keys in the memory that a worker shares with its XDP program. BPF programs include
// this.

#include "tunnel/host_probe_key.h"
#include "tunnel/mac.h"

namespace shardnat::tunnel {

// See WriteKeyTable().
using KeyTable = std::array<Versioned<ClusterKey>, 4>;

// Returns false if no key has `id`.
inline bool FindKey(const KeyTable& keys, KeyId id, ClusterKey& key) {
#pragma GCC unroll 1
  for (const Versioned<ClusterKey>& entry : keys) {
    if (entry.TryRead(key) && key.is_valid && key.id == id) return true;
  }
  return false;
}

// Returns whether the untrusted wire form of a Probe is an authentic probe. If so, `key` is for
// SignAsEcho().
inline bool AuthenticateProbe(const KeyTable& keys, const uint8_t* probe, MacKey& key) {
  ClusterKey cluster_key;
  if (Type{probe[offsetof(Probe, type)]} != Type::kProbe ||
      !FindKey(keys, LoadUnaligned<KeyId>(probe + offsetof(Probe, key_id)), cluster_key)) {
    return false;
  }
  const auto path = LoadUnaligned<PathIndex>(probe + offsetof(Probe, path));
  key = cluster_key.probe_key;
  if (path < kFirstRouterPath) key = DeriveHostProbeKey(key, path);
  return LoadUnaligned<Mac>(probe + offsetof(Probe, mac)) == ComputeProbeMac(key, probe);
}

}  // namespace shardnat::tunnel
