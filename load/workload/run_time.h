#pragma once

#include <chrono>
#include <cmath>

#include "base/time.h"

namespace shardnat::load {

// A duration, or a time since the start of a run's prefill phase.
using Micros = std::chrono::microseconds;

// The time of something that has not happened. Adding a duration to it does not overflow.
inline constexpr Micros kNoTime = Micros::max() / 4;

inline Micros FromSeconds(double seconds) { return Micros(std::llround(seconds * 1e6)); }
inline Micros FromMilliseconds(double milliseconds) { return FromSeconds(milliseconds / 1e3); }

// The times from `begin` up to but excluding `end`.
struct Interval {
  Micros begin{};
  Micros end{};

  bool operator==(const Interval&) const = default;
  bool Contains(Micros time) const { return begin <= time && time < end; }
  bool Overlaps(Interval other) const { return begin < other.end && other.begin < end; }
  Micros GetDuration() const { return end - begin; }
};

}  // namespace shardnat::load
