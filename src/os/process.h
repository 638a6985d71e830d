#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"

namespace shardnat::os {

struct Command {
  std::vector<std::string> arguments;       // The first is searched for in PATH. No shell is used.
  std::filesystem::path network_namespace;  // Empty for the caller's.
};

// Identifies a process even after its id has been reused. The default value identifies none.
struct ProcessIdentity {
  pid_t pid = 0;
  uint64_t start_ticks = 0;  // Field 22 of /proc/PID/stat.
};

// Runs `command` to completion and returns its standard output. If the exit code is not 0, returns
// an error that contains its standard output and standard error.
absl::StatusOr<std::string> RunCommand(const Command& command, std::string_view input = "");

// Starts `command` in a new session, so that it outlives the caller, and appends its output to
// `log_path`.
absl::StatusOr<ProcessIdentity> StartDaemon(const Command& command,
                                            const std::filesystem::path& log_path);

absl::StatusOr<ProcessIdentity> GetProcessIdentity(pid_t pid);

// Returns kNotFound if the process no longer exists.
absl::Status SendSignal(ProcessIdentity process, int signal_number);

// Returns whether the process has exited within `timeout`. Reaps it if it is the caller's child.
bool WaitForExit(ProcessIdentity process, Duration timeout);

// True for a stopped process too.
inline bool IsAlive(ProcessIdentity process) { return !WaitForExit(process, 0s); }

// Whether the process is stopped by a signal.
bool IsStopped(ProcessIdentity process);

}  // namespace shardnat::os
