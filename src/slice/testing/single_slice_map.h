#pragma once

#include "slice/testing/scripted_replica.h"

namespace shardnat::slice {

// Version 1 of a map with only slice A, so that no flow can get a port elsewhere.
inline placement::MapPointer MakeSingleSliceMap() {
  placement::PlacementMap::Contents contents = MakeUniformMap(1, kSliceA)->contents();
  contents.slices.resize(1);
  return placement::PlacementMap::Create(std::move(contents)).value();
}

}  // namespace shardnat::slice
