#pragma once

#include <array>
#include <cstdint>

#include "base/address_types.h"

namespace shardnat::bench {

struct SwitchRoute {
  Ipv4Address base;
  uint32_t address_count = 0;  // 0 in an unused route.
  // If it is 0, the address `base` + i belongs to the port
  // `first_port` + (i >> `port_shift`) % `port_count`.
  uint32_t interface_index = 0;
  uint8_t first_port = 0;
  uint8_t port_shift = 0;
  uint8_t port_count = 0;
};

// The first match wins.
using SwitchRoutes = std::array<SwitchRoute, 128>;

}  // namespace shardnat::bench
