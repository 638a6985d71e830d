#include "wire/link_keys.h"

#include <sodium.h>

#include <algorithm>
#include <utility>

#include "wire/datagram.h"

namespace shardnat::wire {
namespace {

static_assert(sizeof(LinkKey) == crypto_shorthash_siphashx24_KEYBYTES &&
              kTagSize == crypto_shorthash_siphashx24_BYTES);

constexpr Duration kRemovedKeyLifetime = 2s;

bool IsSignedBy(const LinkKey& key, Bytes datagram) {
  std::array<uint8_t, kTagSize> tag;
  crypto_shorthash_siphashx24(tag.data(), datagram.data(), datagram.size() - kTagSize, key.data());
  return crypto_verify_16(tag.data(), datagram.last(kTagSize).data()) == 0;
}

}  // namespace

void SignDatagram(const LinkKey& key, MutableBytes datagram) {
  crypto_shorthash_siphashx24(datagram.last(kTagSize).data(), datagram.data(),
                              datagram.size() - kTagSize, key.data());
}

void LinkKeys::SetClusterKeys(Time now, const KeyRing& cluster_keys) {
  std::vector<LinkKey> keys;
  for (const Key& key : cluster_keys) {
    keys.push_back(LoadUnaligned<LinkKey>(DeriveKey(key, "link key", {}).data()));
  }
  if (keys == keys_) return;
  previous_keys_ = std::exchange(keys_, std::move(keys));
  previous_keys_end_time_ = now + kRemovedKeyLifetime;
}

const LinkKey& LinkKeys::SelectKey(const LinkKey& peer_key) const {
  const auto key = std::ranges::find(keys_, peer_key);
  return key != keys_.end() ? *key : keys_.back();
}

std::optional<LinkKey> LinkKeys::FindSigningKey(Time now, Bytes datagram) const {
  for (const LinkKey& key : keys_) {
    if (IsSignedBy(key, datagram)) return key;
  }
  for (const LinkKey& key : previous_keys_) {
    if (now < previous_keys_end_time_ && IsSignedBy(key, datagram)) return key;
  }
  return std::nullopt;
}

}  // namespace shardnat::wire
