#pragma once

// Random choices. Unlike <random>'s distributions, they are the same with every standard library.

#include <initializer_list>
#include <iterator>

#include "base/random.h"
#include "base/time.h"

namespace shardnat::sim {

// Returns a value in [0, 1).
inline double DrawFraction(Random& random) {
  constexpr uint64_t kResolution = uint64_t{1} << 53;
  return static_cast<double>(random.DrawBelow(kResolution)) / static_cast<double>(kResolution);
}

inline bool DrawBool(Random& random, double probability) {
  return probability > 0 && DrawFraction(random) < probability;
}

// The bounds are inclusive in both.
inline int DrawInteger(Random& random, int minimum, int maximum) {
  return minimum + static_cast<int>(random.DrawBelow(maximum - minimum + 1));
}
inline Duration DrawDuration(Random& random, Duration minimum, Duration maximum) {
  return minimum + Duration(random.DrawBelow((maximum - minimum).count() + 1));
}

// `values` must not be empty.
template <typename Container>
auto DrawElement(Random& random, const Container& values) {
  return *std::next(std::begin(values), random.DrawBelow(std::size(values)));
}
template <typename Value>
Value DrawElement(Random& random, std::initializer_list<Value> values) {
  return values.begin()[random.DrawBelow(values.size())];
}

}  // namespace shardnat::sim
