#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "load/workload/run_time.h"

namespace shardnat::load {

// The resolution of a TimerQueue.
inline constexpr Micros kTimerTick = 250us;

// A two-level timing wheel for millions of timers that are never cancelled.
template <typename Timer>
class TimerQueue {
 public:
  // The timer expires in the first tick that is not before `time` and has not yet been processed.
  void AddTimer(Micros time, const Timer& timer) {
    const int64_t tick = std::max(next_tick_, (time + kTimerTick - 1us) / kTimerTick);
    if (tick - next_tick_ < kSlotCount) {
      slots_[tick % kSlotCount].push_back(timer);
    } else {
      distant_timers_[tick / kTicksPerGroup].push_back({tick, timer});
    }
  }

  // Moves the timers of the next tick to `timers`. Returns false if that tick is after `now`.
  bool PopExpiredTimers(Micros now, std::vector<Timer>& timers) {
    if (next_tick_ * kTimerTick > now) return false;
    if (next_tick_ % kTicksPerGroup == 0) CascadeGroup(next_tick_ / kTicksPerGroup);
    timers.clear();
    timers.swap(slots_[next_tick_++ % kSlotCount]);
    return true;
  }

  // No timer expires before the returned time.
  Micros GetNextExpiry() const {
    int64_t tick = next_tick_;
    while (tick % kTicksPerGroup != 0 && slots_[tick % kSlotCount].empty()) ++tick;
    return tick * kTimerTick;
  }

 private:
  static constexpr int64_t kSlotCount = 2048;
  static constexpr int64_t kTicksPerGroup = 256;

  struct DistantTimer {
    int64_t tick;
    Timer timer;
  };

  void CascadeGroup(int64_t group) {
    const auto node = distant_timers_.extract(group);
    if (node.empty()) return;
    for (const DistantTimer& entry : node.mapped()) {
      slots_[entry.tick % kSlotCount].push_back(entry.timer);
    }
  }

  int64_t next_tick_ = 0;
  std::array<std::vector<Timer>, kSlotCount> slots_;
  absl::flat_hash_map<int64_t, std::vector<DistantTimer>> distant_timers_;
};

}  // namespace shardnat::load
