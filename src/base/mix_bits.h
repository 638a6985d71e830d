#pragma once

#include <cstdint>

namespace shardnat {

// A fast bijective hash that is the same in every process. It has no key, so it only spreads load
// and must not index a hash table.
constexpr uint64_t MixBits(uint64_t value) {
  constexpr uint64_t kGoldenRatio = 0x9e37'79b9'7f4a'7c15;
  value = (value ^ value >> 32) * kGoldenRatio;
  return (value ^ value >> 29) * kGoldenRatio;
}

}  // namespace shardnat
