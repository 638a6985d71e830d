#include "load/driver/stall_monitor.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <ctime>

#include "absl/time/time.h"

namespace shardnat::load {
namespace {

// A sample costs two system calls.
constexpr Micros kMinSampleInterval = 1ms;

}  // namespace

void StallMonitor::RecordIteration(Micros now) {
  if (previous_.time == kNoTime) {
    scheduler_statistics_ =
        os::FileDescriptor(open("/proc/thread-self/schedstat", O_RDONLY | O_CLOEXEC));
    previous_ = TakeSample(now);
  }
  if (now - previous_.time < kMinSampleInterval) return;
  const Sample sample = TakeSample(now);
  if (now - previous_.time > longest_end_.time - longest_begin_.time) {
    longest_begin_ = previous_;
    longest_end_ = sample;
  }
  previous_ = sample;
}

std::string StallMonitor::DescribeLongestIteration() const {
  return fmt::format(
      "its longest iteration took {:.1f} ms at {:.2f} s, of which it ran for {:.1f} ms and waited "
      "{:.1f} ms for a CPU",
      ToMilliseconds(longest_end_.time - longest_begin_.time), ToSeconds(longest_end_.time),
      ToMilliseconds(longest_end_.running_time - longest_begin_.running_time),
      ToMilliseconds(longest_end_.run_queue_time - longest_begin_.run_queue_time));
}

StallMonitor::Sample StallMonitor::TakeSample(Micros now) const {
  timespec running_time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &running_time);
  Sample sample{now, absl::ToChronoMicroseconds(absl::DurationFromTimespec(running_time))};
  // The second number is the time on a run queue. The first is updated only at a scheduler tick.
  std::array<char, 80> text{};
  if (pread(scheduler_statistics_.Get(), text.data(), text.size() - 1, 0) > 0) {
    char* second_number = nullptr;
    std::strtoll(text.data(), &second_number, 10);
    sample.run_queue_time =
        std::chrono::floor<Micros>(std::strtoll(second_number, nullptr, 10) * 1ns);
  }
  return sample;
}

}  // namespace shardnat::load
