#pragma once

#include <sys/types.h>

#include <span>

#include "absl/status/status.h"

namespace shardnat::os {

// A thread setting applies to the calling thread and to the threads that it creates later.

// `nice` is from -20 (the highest priority) to 19. A negative value needs CAP_SYS_NICE.
absl::Status SetThreadNice(int nice);
// With kernel.sched_autogroup_enabled, sessions compete as equals whatever their threads' nice
// values. Sets the weight of the session that `process` leads, if any.
absl::Status SetSessionNice(pid_t process, int nice);
// Selects SCHED_RR with `priority` from 1 to 99. Needs CAP_SYS_NICE.
absl::Status SetThreadRealtimePriority(int priority);
absl::Status PinThreadToCpu(int cpu);
// Removes `cpus` from the thread's affinity, unless fewer than `min_remaining_count` would remain.
absl::Status ExcludeThreadFromCpus(std::span<const int> cpus, int min_remaining_count);

}  // namespace shardnat::os
