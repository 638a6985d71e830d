#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>

#include "base/time.h"

namespace shardnat::nat {

// A time or duration in units of kTickDuration, which keeps table entries small.
using Tick = uint32_t;

inline constexpr Duration kTickDuration = 100ms;
// Work that is due in one tick is done in steps at this interval.
inline constexpr Duration kTickStepInterval = 1ms;
inline constexpr Tick kNeverTick = std::numeric_limits<Tick>::max();

// Rounds up.
constexpr Tick ToTickCount(Duration duration) {
  return static_cast<Tick>((duration + kTickDuration - 1ns) / kTickDuration);
}

// The first tick at which `duration` has certainly passed since an event during `start_tick`.
constexpr Tick GetDeadlineTick(Tick start_tick, Duration duration) {
  return start_tick + 1 + ToTickCount(duration);
}

// The ticks that have certainly passed at `now` since an event during `event_tick`. A replica that
// subtracts them from its own tick does not date the event too early.
constexpr Tick GetMinimumAge(Tick now, Tick event_tick) {
  return now > event_tick ? now - event_tick - 1 : 0;
}

// Converts between times and ticks for 10 years after the machine's boot. Ticks therefore mean the
// same to its next process.
class TickClock {
 public:
  // The greatest age that can be subtracted from any tick.
  static constexpr Tick kMaxAge = ToTickCount(24h * 365 * 3);

  // `time` may precede the boot by up to kMaxAge.
  Tick ToTick(Time time) const {
    return static_cast<Tick>((time.time_since_epoch() + kOriginTick * kTickDuration) /
                             kTickDuration);
  }
  Tick SubtractAge(Time now, Tick age) const { return ToTick(now) - std::min(age, kMaxAge); }
  Time ToTime(Tick tick) const {
    return tick == kNeverTick ? kNever : Time() + (int64_t{tick} - kOriginTick) * kTickDuration;
  }

 private:
  static constexpr Tick kOriginTick = kMaxAge + 1;
};

}  // namespace shardnat::nat
