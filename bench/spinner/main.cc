// Usage: bench_spinner
// Reads the clock in a loop, and sums the intervals in which something else ran on its CPU, be it a
// thread or an interrupt handler. Answers each line of its standard input with that sum in seconds.
// The caller pins the main thread to the measured CPU and gives it the idle priority.

#include <algorithm>
#include <atomic>
#include <cstdlib>
#include <iostream>
#include <string>
#include <thread>

#include "os/clock.h"

namespace shardnat::bench {
namespace {

// The spinner's own time up to the latest reading of the clock.
std::atomic<Duration> spin_time;

// Returns a time that exceeds one iteration of the loop, and is less than any interrupt takes.
Duration MeasureGapThreshold() {
  constexpr int kSampleCount = 10'000;
  constexpr Duration kMargin = 200ns;
  Duration min_gap = Duration::max();
  for (int sample = 0; sample < kSampleCount; ++sample) {
    const Time start = os::ReadClock();
    min_gap = std::min(min_gap, os::ReadClock() - start);
  }
  return 2 * min_gap + kMargin;
}

// Runs on another CPU, so that it answers while the measured one is saturated.
[[noreturn]] void AnswerRequests() {
  const Time start = os::ReadClock();
  for (std::string line; std::getline(std::cin, line);) {
    const Duration lost_time = os::ReadClock() - start - spin_time.load(std::memory_order_relaxed);
    std::cout << std::fixed << ToSeconds(lost_time) << '\n' << std::flush;
  }
  std::_Exit(EXIT_SUCCESS);
}

[[noreturn]] void SumSpinTime(Duration gap_threshold) {
  Duration total{};
  for (Time previous = os::ReadClock();;) {
    const Time now = os::ReadClock();
    if (now - previous < gap_threshold) {
      total += now - previous;
      spin_time.store(total, std::memory_order_relaxed);
    }
    previous = now;
  }
}

}  // namespace
}  // namespace shardnat::bench

int main() {
  const std::jthread answer_thread(shardnat::bench::AnswerRequests);
  shardnat::bench::SumSpinTime(shardnat::bench::MeasureGapThreshold());
}
