#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/time.h"
#include "wire/keys.h"

namespace shardnat::wire {

using LinkKey = std::array<uint8_t, 16>;

// Replaces the last kTagSize bytes of `datagram` with the SipHash-2-4 of the others.
void SignDatagram(const LinkKey& key, MutableBytes datagram);

// The keys of one worker's links: one for each cluster key.
class LinkKeys {
 public:
  explicit LinkKeys(const KeyRing& cluster_keys) { SetClusterKeys(Time(), cluster_keys); }

  // A key that this removes verifies datagrams for 2 s more, while the peers change to another.
  void SetClusterKeys(Time now, const KeyRing& cluster_keys);

  std::span<const LinkKey> GetKeys() const { return keys_; }
  // Returns `peer_key` unless it has been removed, and otherwise the newest key.
  const LinkKey& SelectKey(const LinkKey& peer_key) const;
  // `datagram` is untrusted, and has at least kTagSize bytes.
  std::optional<LinkKey> FindSigningKey(Time now, Bytes datagram) const;

 private:
  std::vector<LinkKey> keys_;
  std::vector<LinkKey> previous_keys_;
  Time previous_keys_end_time_;
};

}  // namespace shardnat::wire
