#include "os/large_stack.h"

#include <pthread.h>

#include <future>

namespace shardnat::os {

absl::Status RunWithStackSize(size_t stack_bytes, const std::function<absl::Status()>& function) {
  using Task = std::packaged_task<absl::Status()>;
  Task task(function);
  const auto run_task = [](void* argument) -> void* {
    (*static_cast<Task*>(argument))();
    return nullptr;
  };
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_t thread{};
  int error = pthread_attr_setstacksize(&attributes, stack_bytes);
  if (error == 0) error = pthread_create(&thread, &attributes, run_task, &task);
  pthread_attr_destroy(&attributes);
  if (error != 0) return absl::ErrnoToStatus(error, "cannot start a thread");
  pthread_join(thread, nullptr);
  return task.get_future().get();
}

}  // namespace shardnat::os
