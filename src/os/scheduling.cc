#include "os/scheduling.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include "os/file_descriptor.h"
#include "os/system_error.h"

namespace shardnat::os {

absl::Status SetThreadNice(int nice) {
  return CheckSystemCall(setpriority(PRIO_PROCESS, gettid(), nice),
                         "cannot set the nice value to {}", nice);
}

absl::Status SetSessionNice(pid_t process, int nice) {
  if (getsid(process) != process) return absl::OkStatus();
  const FileDescriptor file(
      open(fmt::format("/proc/{}/autogroup", process).c_str(), O_WRONLY | O_CLOEXEC));
  if (!file.IsValid()) return absl::OkStatus();  // The kernel has no autogroups.
  const std::string text = std::to_string(nice);
  return CheckSystemCall(write(file.Get(), text.data(), text.size()),
                         "cannot set the session's nice value to {}", nice);
}

absl::Status SetThreadRealtimePriority(int priority) {
  const sched_param parameters = {.sched_priority = priority};
  return CheckSystemCall(sched_setscheduler(0, SCHED_RR, &parameters),
                         "cannot set the real-time priority to {}", priority);
}

absl::Status PinThreadToCpu(int cpu) {
  cpu_set_t cpus;
  CPU_ZERO(&cpus);
  CPU_SET(cpu, &cpus);
  return CheckSystemCall(sched_setaffinity(0, sizeof(cpus), &cpus), "cannot pin a thread to CPU {}",
                         cpu);
}

absl::Status ExcludeThreadFromCpus(std::span<const int> cpus, int min_remaining_count) {
  cpu_set_t allowed;
  RETURN_IF_ERROR(CheckSystemCall(sched_getaffinity(0, sizeof(allowed), &allowed),
                                  "cannot read the thread's CPU affinity"));
  for (const int cpu : cpus) CPU_CLR(cpu, &allowed);
  if (CPU_COUNT(&allowed) < min_remaining_count) return absl::OkStatus();
  return CheckSystemCall(sched_setaffinity(0, sizeof(allowed), &allowed),
                         "cannot set the thread's CPU affinity");
}

}  // namespace shardnat::os
