#include "sim/scheduler.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardnat::sim {

void Scheduler::ScheduleAfter(Duration delay, Task task) {
  SHARDNAT_CHECK(delay >= 0s);
  if (free_task_indexes_.empty()) {
    free_task_indexes_.push_back(tasks_.size());
    tasks_.emplace_back();
  }
  const size_t task_index = free_task_indexes_.back();
  free_task_indexes_.pop_back();
  tasks_[task_index] = std::move(task);
  queue_.push({now_ + delay, next_sequence_++, task_index});
}

void Scheduler::RunFor(Duration duration) {
  const Time end = now_ + duration;
  while (GetNextTime() <= end) {
    const Entry entry = queue_.top();
    queue_.pop();
    const Task task = std::exchange(tasks_[entry.task_index], nullptr);
    free_task_indexes_.push_back(entry.task_index);
    now_ = entry.time;
    task();
  }
  now_ = end;
}

bool Scheduler::RunUntil(const std::function<bool()>& condition, Duration timeout,
                         Duration check_interval) {
  const Time deadline = now_ + timeout;
  while (!condition()) {
    if (now_ >= deadline) return false;
    RunFor(std::min(deadline, std::max(GetNextTime(), now_ + check_interval)) - now_);
  }
  return true;
}

}  // namespace shardnat::sim
