#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>

#include "base/time.h"
#include "os/file_descriptor.h"

namespace shardnat::load {

// Makes the kernel time all BPF programs until the result is closed. Needs CAP_SYS_ADMIN.
os::FileDescriptor EnableBpfTiming();

// The user and system time of process `pid`, or nullopt if it has exited.
std::optional<Duration> ReadCpuTime(pid_t pid);
// The time spent in the BPF programs that `pid` has loaded. On veth they run on the CPU of the
// packet's sender, so ReadCpuTime() omits them.
Duration ReadBpfRunTime(pid_t pid);
// Includes each of its BPF maps once, whether or not the process has mapped it.
uint64_t ReadResidentBytes(pid_t pid);

struct ThreadTimes {
  int thread_count = 0;
  Duration user{};
  Duration system{};
  Duration runnable{};  // Spent waiting for a CPU.
};
// The sums over the running threads of process `pid`, by their names.
std::map<std::string, ThreadTimes> ReadThreadTimes(pid_t pid);

}  // namespace shardnat::load
