#pragma once

#include <string>

#include "load/workload/run_time.h"
#include "os/file_descriptor.h"

namespace shardnat::load {

// Finds the longest iteration of a thread's loop and what the thread spent it on. That tells an
// overloaded generator from a busy machine.
class StallMonitor {
 public:
  // Call it once in every iteration, always on the same thread.
  void RecordIteration(Micros now);

  std::string DescribeLongestIteration() const;

 private:
  // Cumulative times of the thread.
  struct Sample {
    Micros time{};
    Micros running_time{};
    Micros run_queue_time{};
  };

  Sample TakeSample(Micros now) const;

  os::FileDescriptor scheduler_statistics_;
  Sample previous_{.time = kNoTime};
  Sample longest_begin_;
  Sample longest_end_;
};

}  // namespace shardnat::load
