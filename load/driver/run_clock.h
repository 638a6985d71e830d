#pragma once

#include <condition_variable>
#include <mutex>

#include "load/workload/run_time.h"
#include "os/clock.h"

namespace shardnat::load {

// Converts between the machine's clock and the time of a run, and lets threads sleep until a time
// of the run. Thread-safe.
class RunClock {
 public:
  explicit RunClock(Time start) : start_(start) {}

  // Negative before the start.
  Micros ReadTime() const { return ToRunTime(os::ReadClock()); }
  Micros ToRunTime(Time time) const { return std::chrono::floor<Micros>(time - start_); }
  Time ToMachineTime(Micros time) const { return start_ + time; }

  // Returns false, at once, if Stop() has been called.
  bool WaitUntil(Micros time) const {
    std::unique_lock lock(mutex_);
    return !stopped_.wait_for(lock, ToMachineTime(time) - os::ReadClock(),
                              [this] { return is_stopped_; });
  }
  bool WaitFor(Micros duration) const { return WaitUntil(ReadTime() + duration); }

  void Stop() {
    const std::lock_guard lock(mutex_);
    is_stopped_ = true;
    stopped_.notify_all();
  }

 private:
  const Time start_;
  mutable std::mutex mutex_;
  mutable std::condition_variable stopped_;
  bool is_stopped_ = false;
};

}  // namespace shardnat::load
