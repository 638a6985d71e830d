#pragma once

#include <deque>
#include <functional>
#include <mutex>

#include "base/node_core.h"
#include "base/status.h"
#include "os/file_descriptor.h"

namespace shardnat::io {

// Runs closures from any thread on the thread of an event loop, in order.
class Mailbox {
 public:
  // Delays packets while it runs, so it must finish in about 1 ms.
  using Task = std::function<void(Time now)>;

  static constexpr size_t kMaxTaskCount = 4096;

  explicit Mailbox(os::FileDescriptor event_descriptor)
      : event_descriptor_(std::move(event_descriptor)) {}

  // Thread-safe. Fails if kMaxTaskCount tasks are waiting.
  absl::Status Post(Task task);
  // For tasks that must not be lost, and whose number the caller bounds.
  void PostWithoutLimit(Task task);

  // Runs `task` and waits for it. Fails if it has not started within `timeout`; it then never runs,
  // so it may refer to the caller's stack. Must not be called on the loop's thread.
  absl::Status Call(const Task& task, Duration timeout);

  // The remaining methods are for the event loop.

  // An eventfd that is readable while tasks are waiting.
  int GetDescriptor() const { return event_descriptor_.Get(); }
  // Makes the descriptor readable. Thread-safe.
  void WakeReader();
  // Runs the oldest tasks, and starts no further one after a short time. An iteration of a
  // saturated loop is long, so one task for each would not keep up with the store's results.
  void RunTasks();

 private:
  // Returns whether more tasks were waiting.
  bool RunOldestTask();

  os::FileDescriptor event_descriptor_;
  std::mutex mutex_;
  std::deque<Task> tasks_;
};

}  // namespace shardnat::io
