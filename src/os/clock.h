#pragma once

#include <ctime>

#include "base/time.h"

namespace shardnat::os {

// Unlike std::chrono::steady_clock, this clock advances while the machine is suspended, so that a
// lease expires. Do not pass its readings to sleep_until() or wait_until().
inline Time ReadClock() {
  timespec now{};
  clock_gettime(CLOCK_BOOTTIME, &now);
  return Time(std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec));
}

}  // namespace shardnat::os
