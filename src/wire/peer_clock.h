#pragma once

#include <cstdint>

#include "base/time.h"

namespace shardnat::wire {

// A node's clock in milliseconds, modulo 2^32.
using Timestamp = uint32_t;

constexpr Timestamp ToTimestamp(Time time) {
  return static_cast<Timestamp>(time.time_since_epoch() / 1ms);
}

// A lower bound on the clock of a link's peer, which needs no synchronization: a timestamp is
// received after it was read, and the two clocks differ in rate by less than 1/16. The bound lags
// by the least recent delay from the peer, so a stall of either end does not loosen it.
class PeerClock {
 public:
  void RecordTimestamp(Time now, Timestamp timestamp);
  Timestamp GetLowerBound(Time time) const;

 private:
  Time sample_time_ = kNever;
  Timestamp sample_ = 0;
};

}  // namespace shardnat::wire
