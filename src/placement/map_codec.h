#pragma once

#include <string>

#include "placement/placement_map.h"

namespace shardnat::placement {

// Shards need the previous holders. Routers and hosts do not.
enum class MapDetail : uint8_t { kHomesOnly, kWithHolders };

// Encodes `map` whole, or as a delta from `base` if that is not null.
std::string EncodeMap(const PlacementMap& map, MapDetail detail = MapDetail::kWithHolders,
                      const PlacementMap* base = nullptr);

// Fails if `encoding` is malformed, or is a delta for another version or hash key than `base` has.
absl::StatusOr<MapPointer> DecodeMap(const std::string& encoding,
                                     const PlacementMap* base = nullptr);

}  // namespace shardnat::placement
