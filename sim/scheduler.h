#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/time.h"

namespace shardnat::sim {

// The true time of a simulation, which starts at Time(), and the tasks that are due later. Tasks
// with equal times run in the order in which they were scheduled.
class Scheduler {
 public:
  using Task = std::function<void()>;

  Time now() const { return now_; }

  void ScheduleAfter(Duration delay, Task task);

  // Neither may be called from a task.
  void RunFor(Duration duration);
  // Evaluates `condition` at the start and after each instant at which tasks ran, but at most once
  // per `check_interval`. Returns whether it became true within `timeout`.
  bool RunUntil(const std::function<bool()>& condition, Duration timeout,
                Duration check_interval = 0s);

 private:
  struct Entry {
    Time time;
    uint64_t sequence;
    size_t task_index;

    auto operator<=>(const Entry&) const = default;
  };

  Time GetNextTime() const { return queue_.empty() ? kNever : queue_.top().time; }

  Time now_;
  uint64_t next_sequence_ = 0;
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue_;
  std::vector<Task> tasks_;  // Outside `queue_`, so that heap operations do not move them.
  std::vector<size_t> free_task_indexes_;
};

}  // namespace shardnat::sim
