#pragma once

// How long each role may use a lease. Others measure it on their own clocks, so a holder stops
// early.

#include "base/time.h"

namespace shardnat::replication {

inline constexpr Duration kMaxLease = 24h;

// The part of `duration` that has ended when it has passed on any other shard's clock.
constexpr Duration SubtractClockDrift(Duration duration) { return duration - duration / 20; }

}  // namespace shardnat::replication
