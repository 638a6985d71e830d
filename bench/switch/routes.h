#pragma once

#include <array>
#include <cstdint>

#include "base/address_types.h"

namespace shardnat::bench {

struct SwitchRoute {
  Ipv4Address base;
  uint32_t address_count = 0;  // 0 in an unused route.
  uint32_t interface_index = 0;
};

// The first match wins.
using SwitchRoutes = std::array<SwitchRoute, 32>;

}  // namespace shardnat::bench
