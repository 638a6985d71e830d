#include "io/mailbox.h"

#include <sys/eventfd.h>

#include <atomic>
#include <future>
#include <memory>

#include "os/clock.h"

namespace shardnat::io {

absl::Status Mailbox::Post(Task task) {
  {
    const std::lock_guard lock(mutex_);
    if (tasks_.size() >= kMaxTaskCount) {
      return MakeError(absl::StatusCode::kResourceExhausted,
                       "the worker thread has {} tasks waiting", tasks_.size());
    }
  }
  PostWithoutLimit(std::move(task));
  return absl::OkStatus();
}

void Mailbox::PostWithoutLimit(Task task) {
  {
    const std::lock_guard lock(mutex_);
    tasks_.push_back(std::move(task));
  }
  WakeReader();
}

absl::Status Mailbox::Call(const Task& task, Duration timeout) {
  struct CallState {
    std::atomic_flag is_decided;  // Set by the start of the task or by its cancellation.
    std::promise<void> completion;
  };
  const auto state = std::make_shared<CallState>();
  const std::future<void> completion = state->completion.get_future();
  RETURN_IF_ERROR(Post([state, &task](Time now) {
    if (state->is_decided.test_and_set()) return;
    task(now);
    state->completion.set_value();
  }));
  if (completion.wait_for(timeout) != std::future_status::ready &&
      !state->is_decided.test_and_set()) {
    return MakeError(absl::StatusCode::kUnavailable, "the worker thread did not answer within {}",
                     FormatDuration(timeout));
  }
  completion.wait();
  return absl::OkStatus();
}

void Mailbox::WakeReader() { eventfd_write(event_descriptor_.Get(), 1); }

void Mailbox::RunTasks() {
  constexpr Duration kMaxRunTime = 500us;
  const Time end_time = os::ReadClock() + kMaxRunTime;
  while (RunOldestTask() && os::ReadClock() < end_time) continue;
}

bool Mailbox::RunOldestTask() {
  Task task;
  bool has_more_tasks = false;
  {
    // A preempted thread that holds the mutex must not delay the loop's heartbeats.
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock.owns_lock()) return false;
    if (tasks_.size() <= 1) {
      eventfd_t wake_count = 0;
      eventfd_read(event_descriptor_.Get(), &wake_count);
    }
    if (tasks_.empty()) return false;
    task = std::move(tasks_.front());
    tasks_.pop_front();
    has_more_tasks = !tasks_.empty();
  }
  task(os::ReadClock());
  return has_more_tasks;
}

}  // namespace shardnat::io
