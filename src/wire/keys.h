#pragma once

// Long-term keys. Shards and routers hold cluster keys. A host holds node keys,
// which are derived from cluster keys and authenticate only that node.

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/bytes.h"
#include "base/random.h"
#include "wire/peer.h"

namespace shardnat::wire {

using Key = std::array<uint8_t, 32>;
using Signature = std::array<uint8_t, 16>;

// The keys that a node accepts, 1 to kMaxKeyCount. Two nodes can link if they have any key in
// common. To rotate without loss: add the new key on every node, attach every VM again with an
// attachment signed by the new key, then remove the old key on every node.
using KeyRing = std::vector<Key>;
inline constexpr size_t kMaxKeyCount = 4;

absl::Status ValidateKeyRing(const KeyRing& keys);

Key GenerateKey(Random& random);

// The key file format: one key per line as "v1:" and 64 hexadecimal digits. Blank lines and lines
// that start with '#' are ignored. Errors never quote the text.
std::string FormatKeyRing(const KeyRing& keys);
absl::StatusOr<KeyRing> ParseKeyRing(std::string_view text);

// Returns the key of the host with the number `node`.
Key DeriveNodeKey(const Key& cluster_key, PeerKind kind, uint32_t node);
KeyRing DeriveNodeKeys(const KeyRing& cluster_keys, PeerKind kind, uint32_t node);

// Keyed BLAKE2b of `message`. Results for different values of `purpose` are independent.
Key DeriveKey(const Key& key, std::string_view purpose, Bytes message);
Signature SignMessage(const Key& key, std::string_view purpose, Bytes message);
bool VerifySignature(const Key& key, std::string_view purpose, Bytes message,
                     const Signature& signature);

}  // namespace shardnat::wire
