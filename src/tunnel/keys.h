#pragma once

#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "tunnel/key_table.h"
#include "wire/keys.h"

namespace shardnat::tunnel {

ClusterKey DeriveClusterKey(const wire::Key& key);

// In the order of `keys`. Fails if two different keys have one id, which happens to one pair in
// 65,536.
absl::StatusOr<std::vector<ClusterKey>> DeriveClusterKeys(const wire::KeyRing& keys);

// Returns null if none of `keys` has `id`.
const ClusterKey* FindClusterKey(std::span<const ClusterKey> keys, KeyId id);

// Only one thread may write `table`. A key that stays is valid throughout.
void WriteKeyTable(std::span<const ClusterKey> keys, KeyTable& table);

}  // namespace shardnat::tunnel
