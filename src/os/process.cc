#include "os/process.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <spawn.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>

#include "absl/strings/ascii.h"
#include "absl/strings/str_split.h"
#include "base/number.h"
#include "os/file.h"
#include "os/network_namespace.h"
#include "os/system_error.h"

namespace shardnat::os {
namespace {

struct ProcessStat {
  char state = 0;
  uint64_t start_ticks = 0;
};

absl::StatusOr<ProcessStat> ReadProcessStat(pid_t pid) {
  constexpr size_t kStartTicksIndex = 19;  // Counted from the field after the command name.
  ASSIGN_OR_RETURN(const std::string line, ReadFile(fmt::format("/proc/{}/stat", pid)));
  const std::vector<std::string> fields =
      absl::StrSplit(line.substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTicksIndex) return MakeInvalidArgument("malformed /proc/{}/stat", pid);
  return ProcessStat{fields[0][0], ParseNumber<uint64_t>(fields[kStartTicksIndex]).value_or(0)};
}

// Returns an invalid descriptor if the process no longer exists.
FileDescriptor OpenProcess(ProcessIdentity process) {
  FileDescriptor handle(static_cast<int>(syscall(SYS_pidfd_open, process.pid, 0)));
  const absl::StatusOr<ProcessStat> stat = ReadProcessStat(process.pid);
  if (!stat.ok() || stat->start_ticks != process.start_ticks) return {};
  return handle;
}

absl::StatusOr<FileDescriptor> CreateMemoryFile(std::string_view content) {
  FileDescriptor file(memfd_create("shardnat", MFD_CLOEXEC));
  RETURN_IF_ERROR(CheckSystemCall(file.Get(), "cannot create a memory file"));
  RETURN_IF_ERROR(WriteAll(file, content, "a memory file"));
  lseek(file.Get(), 0, SEEK_SET);
  return file;
}

// Uses posix_spawn because fork would stall every thread of a large caller on copy-on-write faults.
absl::StatusOr<pid_t> SpawnProcess(const Command& command, const FileDescriptor& input,
                                   const FileDescriptor& output, const FileDescriptor& error) {
  std::vector<char*> arguments;
  arguments.reserve(command.arguments.size() + 1);
  for (const std::string& argument : command.arguments) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, input.Get(), STDIN_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output.Get(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, error.Get(), STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);

  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigemptyset(&signals);
  posix_spawnattr_setsigmask(&attributes, &signals);
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  posix_spawnattr_setflags(&attributes,
                           POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK | POSIX_SPAWN_SETSIGDEF);

  pid_t pid = 0;
  const absl::Status status = RunInNetworkNamespace(command.network_namespace, [&] {
    const int error_number =
        posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
    return absl::ErrnoToStatus(error_number, "cannot run " + command.arguments[0]);
  });
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  RETURN_IF_ERROR(status);
  return pid;
}

}  // namespace

absl::StatusOr<std::string> RunCommand(const Command& command, std::string_view input) {
  ASSIGN_OR_RETURN(const FileDescriptor input_file, CreateMemoryFile(input));
  ASSIGN_OR_RETURN(const FileDescriptor output_file, CreateMemoryFile(""));
  ASSIGN_OR_RETURN(const FileDescriptor error_file, CreateMemoryFile(""));
  ASSIGN_OR_RETURN(const pid_t pid, SpawnProcess(command, input_file, output_file, error_file));
  int wait_status = 0;
  RETURN_IF_ERROR(CheckSystemCall(TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0)),
                                  "cannot wait for {}", command.arguments[0]));
  ASSIGN_OR_RETURN(std::string output, ReadFile(GetDescriptorPath(output_file)));
  if (wait_status == 0) return output;
  ASSIGN_OR_RETURN(const std::string error_output, ReadFile(GetDescriptorPath(error_file)));
  output += error_output;
  absl::StripAsciiWhitespace(&output);
  return MakeError(absl::StatusCode::kInternal, "`{}` failed: {}",
                   fmt::join(command.arguments, " "), output);
}

absl::StatusOr<ProcessIdentity> StartDaemon(const Command& command,
                                            const std::filesystem::path& log_path) {
  ASSIGN_OR_RETURN(const FileDescriptor input, OpenFile("/dev/null", O_RDONLY));
  ASSIGN_OR_RETURN(const FileDescriptor output, OpenFile(log_path, O_WRONLY | O_CREAT | O_APPEND));
  ASSIGN_OR_RETURN(const pid_t pid, SpawnProcess(command, input, output, output));
  return GetProcessIdentity(pid);
}

absl::StatusOr<ProcessIdentity> GetProcessIdentity(pid_t pid) {
  ASSIGN_OR_RETURN(const ProcessStat stat, ReadProcessStat(pid));
  return ProcessIdentity{pid, stat.start_ticks};
}

absl::Status SendSignal(ProcessIdentity process, int signal_number) {
  const FileDescriptor handle = OpenProcess(process);
  if (!handle.IsValid()) {
    return MakeError(absl::StatusCode::kNotFound, "process {} has exited", process.pid);
  }
  return CheckSystemCall(syscall(SYS_pidfd_send_signal, handle.Get(), signal_number, nullptr, 0),
                         "cannot signal process {}", process.pid);
}

bool WaitForExit(ProcessIdentity process, Duration timeout) {
  const FileDescriptor handle = OpenProcess(process);
  if (!handle.IsValid()) return true;
  pollfd request{.fd = handle.Get(), .events = POLLIN};
  const int timeout_ms = static_cast<int>(ToMilliseconds(timeout));
  if (TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) <= 0) return false;
  siginfo_t information;
  waitid(P_PIDFD, handle.Get(), &information, WEXITED | WNOHANG);
  return true;
}

bool IsStopped(ProcessIdentity process) {
  const absl::StatusOr<ProcessStat> stat = ReadProcessStat(process.pid);
  return stat.ok() && stat->start_ticks == process.start_ticks && stat->state == 'T';
}

}  // namespace shardnat::os
