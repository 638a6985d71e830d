#pragma once

#include <cstddef>
#include <functional>

#include "absl/status/status.h"

namespace shardnat::os {

// Calls `task` once with each index below `count`, on at most `max_thread_count` new threads, which
// inherit the caller's network namespace. Waits for all calls, and returns one of their errors.
absl::Status RunInParallel(size_t count, const std::function<absl::Status(size_t)>& task,
                           size_t max_thread_count = 32);

}  // namespace shardnat::os
