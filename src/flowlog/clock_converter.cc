#include "flowlog/clock_converter.h"

#include "os/clock.h"

namespace shardnat::flowlog {

void ClockConverter::UpdateOffset() {
  constexpr Duration kMinClockStep = 10ms;
  while (true) {
    const Time start = os::ReadClock();
    const Duration offset =
        std::chrono::system_clock::now().time_since_epoch() - start.time_since_epoch();
    if (os::ReadClock() - start > 1ms) continue;  // The thread was preempted between the readings.
    if (std::chrono::abs(offset - offset_.load()) >= kMinClockStep) offset_ = offset;
    return;
  }
}

}  // namespace shardnat::flowlog
