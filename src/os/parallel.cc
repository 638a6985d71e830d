#include "os/parallel.h"

#include <algorithm>
#include <atomic>
#include <future>
#include <vector>

namespace shardnat::os {

absl::Status RunInParallel(size_t count, const std::function<absl::Status(size_t)>& task,
                           size_t max_thread_count) {
  std::atomic<size_t> next_index = 0;
  const auto run_tasks = [&] {
    absl::Status status;
    for (size_t index = next_index++; index < count; index = next_index++) {
      status.Update(task(index));
    }
    return status;
  };
  std::vector<std::future<absl::Status>> results(std::min(count, max_thread_count));
  for (auto& result : results) result = std::async(std::launch::async, run_tasks);
  absl::Status status;
  for (auto& result : results) status.Update(result.get());
  return status;
}

}  // namespace shardnat::os
