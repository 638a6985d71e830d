#pragma once

// The types of base/address.h without their text forms, so that BPF programs can include them.

#include <compare>
#include <cstdint>
#include <utility>

namespace shardnat {

struct Ipv4Address {
  uint32_t value = 0;  // Host byte order.

  static constexpr Ipv4Address FromOctets(uint8_t a, uint8_t b, uint8_t c, uint8_t d) {
    return {uint32_t{a} << 24 | uint32_t{b} << 16 | uint32_t{c} << 8 | d};
  }

  auto operator<=>(const Ipv4Address&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Ipv4Address address) {
    return Hash::combine(std::move(hash), address.value);
  }
};

struct Ipv4Prefix {
  Ipv4Address base;     // The bits after `length` are zero.
  uint8_t length = 32;  // 0 to 32.

  constexpr uint64_t GetAddressCount() const { return uint64_t{1} << (32 - length); }
  constexpr bool Contains(Ipv4Address address) const {
    return address.value - base.value < GetAddressCount();
  }
  constexpr bool Overlaps(Ipv4Prefix other) const {
    return Contains(other.base) || other.Contains(base);
  }

  auto operator<=>(const Ipv4Prefix&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Ipv4Prefix prefix) {
    return Hash::combine(std::move(hash), prefix.base, prefix.length);
  }
};

struct Endpoint {
  Ipv4Address address;
  uint16_t port = 0;  // Host byte order.

  auto operator<=>(const Endpoint&) const = default;
  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, Endpoint endpoint) {
    return Hash::combine(std::move(hash), endpoint.address, endpoint.port);
  }
};

}  // namespace shardnat
