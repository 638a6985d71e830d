#pragma once

#include <cstddef>
#include <optional>
#include <variant>

namespace shardnat {

// Returns the default value of alternative `index`, or nullopt if `index` is out of range.
template <typename Variant, size_t kIndex = 0>
std::optional<Variant> MakeAlternative(size_t index) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    return std::nullopt;
  } else {
    if (index != kIndex) return MakeAlternative<Variant, kIndex + 1>(index);
    return std::optional<Variant>(std::in_place, std::in_place_index<kIndex>);
  }
}

}  // namespace shardnat
