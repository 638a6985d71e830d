#pragma once

#include <cstdint>

#include "base/address.h"
#include "base/id_types.h"

namespace shardnat::tunnel {

// On a BGP fabric, the datagrams for a slice go to an address that its replicas announce. Those
// of the map's first slice also announce the whole prefix, for kAnySlice and for slices that were
// removed. Those of the other slices announce it at a worse metric.
struct SliceAddresses {
  static constexpr uint8_t kPrefixLength = 16;  // One address for each SliceId.

  Ipv4Prefix prefix;
  uint16_t port = 7400;

  Endpoint GetEndpoint(SliceId slice) const {
    return {{prefix.base.value + ToNumber(slice)}, port};
  }
};

}  // namespace shardnat::tunnel
