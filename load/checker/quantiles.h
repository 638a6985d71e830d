#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "load/record/part_group.h"

namespace shardnat::load {

struct QuantileQuery {
  std::span<const uint32_t> sorted_values;  // This part's share of the sample.
  double quantile = 0;                      // Above 0, and at most 1.
};

// Returns, for each query, the exact nearest-rank quantile of the values of all parts, or nullopt
// if no part has any. Only counts are exchanged.
std::vector<std::optional<uint32_t>> SelectQuantiles(PartGroup& parts,
                                                     std::span<const QuantileQuery> queries);

}  // namespace shardnat::load
