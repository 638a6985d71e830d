#pragma once

#include <array>
#include <cstdint>

#include "base/address_types.h"

namespace shardnat::bpf {

// Where a program sends the packets for one IPv4 destination. The process resolves it, because
// bpf_fib_lookup() is reserved for the GPL.
struct NextHop {
  std::array<uint8_t, 6> destination_mac{};  // In the order of an Ethernet header.
  std::array<uint8_t, 6> source_mac{};
  uint32_t interface_index = 0;  // For a VLAN, that of its parent.
  uint32_t vlan_id = 0;

  bool operator==(const NextHop&) const = default;
};

// The key of the next hop for all translated packets to the internet.
inline constexpr Ipv4Address kInternetDestination{0};

}  // namespace shardnat::bpf
