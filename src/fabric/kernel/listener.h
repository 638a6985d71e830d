#pragma once

#include <cstdint>

#include "base/address_types.h"

namespace shardnat::fabric {

// Which datagrams the XDP program takes for the tunnel's. Constant while it runs.
struct alignas(uint64_t) Listener {
  Endpoint endpoint;  // The router's secondary socket.
};

// The only event of the program. It makes the worker poll.
struct WakeupEvent {
  uint64_t reserved = 0;
};

}  // namespace shardnat::fabric
