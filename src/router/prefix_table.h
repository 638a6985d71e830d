#pragma once

#include <array>
#include <bit>
#include <cstdint>

#include "absl/container/flat_hash_map.h"
#include "base/address.h"

namespace shardnat::router {

// Longest-prefix match with one hash lookup for each prefix length in use.
template <typename Value>
class PrefixTable {
 public:
  void Insert(Ipv4Prefix prefix, Value value) {
    if (!values_.insert_or_assign(MakeKey(prefix.base, prefix.length), value).second) return;
    ++counts_by_length_[prefix.length];
    length_mask_ |= uint64_t{1} << prefix.length;
  }

  void Erase(Ipv4Prefix prefix) {
    if (values_.erase(MakeKey(prefix.base, prefix.length)) == 0) return;
    if (--counts_by_length_[prefix.length] == 0) length_mask_ &= ~(uint64_t{1} << prefix.length);
  }

  bool IsEmpty() const { return values_.empty(); }

  // The Find methods return null if there is no match. The pointer is valid until the next change.
  const Value* FindExactMatch(Ipv4Prefix prefix) const {
    return FindValue(prefix.base, prefix.length);
  }

  const Value* FindLongestMatch(Ipv4Address address) const {
    for (uint64_t mask = length_mask_; mask != 0; mask ^= std::bit_floor(mask)) {
      if (const Value* value = FindValue(address, std::bit_width(mask) - 1)) return value;
    }
    return nullptr;
  }

 private:
  // The leading `length` bits of `address`, preceded by a one bit.
  static uint64_t MakeKey(Ipv4Address address, size_t length) {
    return (uint64_t{1} << 32 | address.value) >> (32 - length);
  }

  const Value* FindValue(Ipv4Address address, size_t length) const {
    const auto entry = values_.find(MakeKey(address, length));
    return entry == values_.end() ? nullptr : &entry->second;
  }

  absl::flat_hash_map<uint64_t, Value> values_;
  uint64_t length_mask_ = 0;
  std::array<uint32_t, 33> counts_by_length_{};
};

}  // namespace shardnat::router
