#pragma once

#include <atomic>

#include "base/time.h"
#include "flowlog/wall_time.h"

namespace shardnat::flowlog {

// Converts the monotonic clock's times to calendar times.
class ClockConverter {
 public:
  // Follows steps of the wall clock but not sampling noise, which would reorder the records' times.
  // Until the first call, the clocks have the same epoch. For one thread at a time.
  void UpdateOffset();

  // Thread-safe. Time::min() becomes the Unix epoch.
  WallTime ToWallTime(Time time) const {
    if (time == Time::min()) return {};
    return WallTime(std::chrono::duration_cast<WallTime::duration>(
        time.time_since_epoch() + offset_.load(std::memory_order_relaxed)));
  }

 private:
  std::atomic<Duration> offset_{};  // The wall clock minus the monotonic clock.
};

}  // namespace shardnat::flowlog
