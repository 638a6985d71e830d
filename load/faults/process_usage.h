#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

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
uint64_t ReadResidentBytes(pid_t pid);

}  // namespace shardnat::load
