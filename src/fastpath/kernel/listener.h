#pragma once

#include <cstdint>

#include "base/address_types.h"

namespace shardnat::fastpath {

// Which datagrams the XDP program takes for the tunnel's.
struct alignas(uint64_t) Listener {
  Ipv4Address address;  // The shard's own. It is also the source of deliveries.
  // The slices' tunnel addresses, to which hosts send on a BGP fabric. There may be none.
  Ipv4Address first_slice_address;
  uint32_t slice_address_count = 0;
  uint16_t first_port = 0;
  uint16_t port_count = 0;

  // That of SocketIndex::kPrimary.
  uint16_t GetWorkerPort(uint32_t worker_index) const { return first_port + 2 * worker_index; }
  bool Accepts(Endpoint destination) const {
    return (destination.address == address ||
            destination.address.value - first_slice_address.value < slice_address_count) &&
           static_cast<uint16_t>(destination.port - first_port) < port_count;
  }
};

}  // namespace shardnat::fastpath
