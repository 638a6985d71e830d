#pragma once

#include <cstdint>

#include "base/address_types.h"
#include "bpf/interface_set.h"

namespace shardnat::fabric {

// Which datagrams the XDP program takes for the tunnel's. Constant while it runs.
struct alignas(uint64_t) Listener {
  Endpoint endpoint;  // The router's secondary socket.
  // The interface that faces only the internet, and so carries no tunnel. There may be none.
  bpf::InterfaceSet uplink{};
};

// The only event of the program. It makes the worker poll.
struct WakeupEvent {
  uint64_t reserved = 0;
};

}  // namespace shardnat::fabric
