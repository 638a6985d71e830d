#pragma once

#include "base/address.h"

namespace shardnat::packet {

// True for addresses that can never be a flow's remote address: 0.0.0.0/8, loopback, link-local,
// multicast, 240.0.0.0/4 and broadcast. Private and documentation ranges are not included, because
// whether they are reachable depends on the deployment.
constexpr bool IsSpecialPurposeAddress(Ipv4Address address) {
  constexpr Ipv4Prefix kLinkLocal{Ipv4Address::FromOctets(169, 254, 0, 0), 16};
  const uint32_t first_octet = address.value >> 24;
  return first_octet == 0 || first_octet == 127 || first_octet >= 224 ||
         kLinkLocal.Contains(address);
}

}  // namespace shardnat::packet
