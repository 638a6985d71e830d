#pragma once

#include <vector>

#include "placement/placement_map.h"

namespace shardnat::placement {

// Returns version 1, filled by weighted Maglev hashing. `bucket_count` must be prime, and at least
// one slice must have a positive weight.
absl::StatusOr<MapPointer> CreateFirstMap(std::vector<SliceEntry> slices,
                                          const BucketHashKey& hash_key,
                                          uint32_t bucket_count = kDefaultBucketCount);

// Returns the version after `map` for a new set of slices and weights. Each slice gets its share
// to within one bucket, and only the buckets that must move do. A moved bucket's old home becomes a
// previous holder, unless it is absent from `slices`. Fails if a bucket would exceed
// kMaxPreviousHolderCount. See PlacementMap::GetCreationTimeMs() for `creation_time_ms`.
absl::StatusOr<MapPointer> CreateNextMap(const PlacementMap& map, std::vector<SliceEntry> slices,
                                         uint64_t creation_time_ms = 0);

}  // namespace shardnat::placement
