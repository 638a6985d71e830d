#pragma once

// Comparisons of TCP sequence numbers, which wrap around.

#include <cstdint>

namespace shardnat::packet {

constexpr bool IsAfter(uint32_t sequence, uint32_t other) {
  return static_cast<int32_t>(sequence - other) > 0;
}

constexpr bool IsInRange(uint32_t sequence, uint32_t first, uint32_t last) {
  return sequence - first <= last - first;
}

}  // namespace shardnat::packet
