#include "tunnel/keys.h"

#include <algorithm>

#include "base/check.h"
#include "base/status.h"

namespace shardnat::tunnel {
namespace {

template <typename Value>
Value DeriveValue(const wire::Key& key, std::string_view purpose) {
  static_assert(sizeof(Value) <= sizeof(wire::Key));
  return LoadUnaligned<Value>(wire::DeriveKey(key, purpose, {}).data());
}

}  // namespace

ClusterKey DeriveClusterKey(const wire::Key& key) {
  return {.attachment_key = DeriveValue<MacKey>(key, "tunnel attach"),
          .slice_message_key = DeriveValue<MacKey>(key, "tunnel slice"),
          .probe_key = DeriveValue<MacKey>(key, "tunnel probe"),
          .id = DeriveValue<KeyId>(key, "tunnel key id"),
          .is_valid = true};
}

absl::StatusOr<std::vector<ClusterKey>> DeriveClusterKeys(const wire::KeyRing& keys) {
  std::vector<ClusterKey> derived_keys;
  for (const wire::Key& key : keys) {
    const ClusterKey derived = DeriveClusterKey(key);
    const ClusterKey* other = FindClusterKey(derived_keys, derived.id);
    if (other != nullptr && other->attachment_key != derived.attachment_key) {
      return MakeInvalidArgument(
          "cluster keys {} and {} have the same 16-bit id; replace the newer one with another key",
          other - derived_keys.data() + 1, derived_keys.size() + 1);
    }
    derived_keys.push_back(derived);
  }
  return derived_keys;
}

const ClusterKey* FindClusterKey(std::span<const ClusterKey> keys, KeyId id) {
  const auto key = std::ranges::find(keys, id, &ClusterKey::id);
  return key == keys.end() ? nullptr : &*key;
}

void WriteKeyTable(std::span<const ClusterKey> keys, KeyTable& table) {
  using Entry = Versioned<ClusterKey>;
  for (Entry& entry : table) {
    if (std::ranges::count(keys, entry.GetWritten()) == 0) entry.Write({});
  }
  for (const ClusterKey& key : keys) {
    if (std::ranges::count(table, key, &Entry::GetWritten) != 0) continue;
    const auto unused = std::ranges::find(table, ClusterKey(), &Entry::GetWritten);
    SHARDNAT_CHECK(unused != table.end());
    unused->Write(key);
  }
}

}  // namespace shardnat::tunnel
