#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <mutex>
#include <type_traits>

#include "base/node_core.h"
#include "base/status.h"
#include "io/file_descriptor.h"

namespace shardnat::io {

// What Mailbox::Call() returns for a function that returns Result: absl::Status for void and
// absl::Status, and absl::StatusOr<T> for T and absl::StatusOr<T>.
template <typename Result>
struct CallResult : std::type_identity<absl::StatusOr<Result>> {};
template <typename Value>
struct CallResult<absl::StatusOr<Value>> : std::type_identity<absl::StatusOr<Value>> {};
template <>
struct CallResult<absl::Status> : std::type_identity<absl::Status> {};
template <>
struct CallResult<void> : std::type_identity<absl::Status> {};

// Runs closures from any thread on the thread of an event loop, in order.
class Mailbox {
 public:
  // Delays packets while it runs, so it must finish in about 1 ms.
  using Task = std::function<void(Time now)>;

  static constexpr size_t kMaxTaskCount = 4096;

  explicit Mailbox(FileDescriptor event_descriptor)
      : event_descriptor_(std::move(event_descriptor)) {}

  // Thread-safe. Fails if kMaxTaskCount tasks are waiting.
  absl::Status Post(Task task);

  // Runs `function(now)` and waits for its result. Must not be called on the loop's thread. After
  // a timeout the function still runs later, so it must not refer to the caller's stack.
  template <typename Function, typename Result = std::invoke_result_t<Function, Time>>
  typename CallResult<Result>::type Call(Function function, Duration timeout) {
    auto task = std::make_shared<std::packaged_task<Result(Time)>>(std::move(function));
    std::future<Result> result = task->get_future();
    RETURN_IF_ERROR(Post([task](Time now) { (*task)(now); }));
    if (result.wait_for(timeout) != std::future_status::ready) {
      return MakeError(absl::StatusCode::kDeadlineExceeded,
                       "the worker thread did not answer within {}", FormatDuration(timeout));
    }
    if constexpr (std::is_void_v<Result>) {
      return absl::OkStatus();
    } else {
      return result.get();
    }
  }

  // The remaining methods are for the event loop.

  // An eventfd that is readable while tasks are waiting.
  int GetDescriptor() const { return event_descriptor_.Get(); }
  // Makes the descriptor readable. Thread-safe.
  void WakeReader();
  // Runs the oldest task, if there is one.
  void RunTask();

 private:
  FileDescriptor event_descriptor_;
  std::mutex mutex_;
  std::deque<Task> tasks_;
};

}  // namespace shardnat::io
