#pragma once

#include <vector>

#include "placement/placement_map.h"

namespace shardnat::placement {

// Returns `count` slices of weight 1 with ids from 0.
inline std::vector<SliceEntry> MakeSlices(uint32_t count) {
  std::vector<SliceEntry> slices(count);
  for (uint32_t index = 0; index < count; ++index) {
    const Ipv4Address base{Ipv4Address::FromOctets(198, 18, 0, 0).value + 4 * index};
    slices[index] = {static_cast<SliceId>(index), {base, 30}, 1};
  }
  return slices;
}

}  // namespace shardnat::placement
