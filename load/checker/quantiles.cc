#include "load/checker/quantiles.h"

#include <algorithm>
#include <cmath>

namespace shardnat::load {

std::vector<std::optional<uint32_t>> SelectQuantiles(PartGroup& parts,
                                                     std::span<const QuantileQuery> queries) {
  std::vector<double> sizes;
  for (const QuantileQuery& query : queries) sizes.push_back(query.sorted_values.size());
  parts.SumRows(sizes);
  // The quantile is the greatest number that has fewer values below it than its rank.
  std::vector<std::optional<uint32_t>> results(queries.size(), 0);
  std::vector<double> lower_counts(queries.size());
  for (uint32_t bit = 1U << 31; bit != 0; bit >>= 1) {
    for (size_t index = 0; index < queries.size(); ++index) {
      const std::span<const uint32_t> values = queries[index].sorted_values;
      lower_counts[index] =
          std::ranges::lower_bound(values, *results[index] | bit) - values.begin();
    }
    parts.SumRows(lower_counts);
    for (size_t index = 0; index < queries.size(); ++index) {
      if (lower_counts[index] < std::ceil(queries[index].quantile * sizes[index]))
        *results[index] |= bit;
    }
  }
  for (size_t index = 0; index < queries.size(); ++index) {
    if (sizes[index] == 0) results[index].reset();
  }
  return results;
}

}  // namespace shardnat::load
