#include "cluster/namespace_processes.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <map>

#include "base/number.h"
#include "base/status.h"
#include "os/process.h"

namespace shardnat::cluster {
namespace {

using std::filesystem::path;

constexpr Duration kProcessExitTimeout = 10s;
constexpr int kMaxKillRounds = 20;

ino_t GetInode(const path& file) {
  struct stat information {};
  return stat(file.c_str(), &information) == 0 ? information.st_ino : 0;
}

std::vector<os::ProcessIdentity> FindProcesses(const std::map<ino_t, path>& namespaces) {
  std::vector<os::ProcessIdentity> processes;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const std::optional<pid_t> pid = ParseNumber<pid_t>(entry.path().filename().native());
    if (!pid.has_value() || *pid == getpid()) continue;
    const path link = entry.path() / "ns/net";
    const auto match = namespaces.find(GetInode(link));
    if (match == namespaces.end()) continue;
    // Comparing again after reading the identity excludes a reused process id.
    const absl::StatusOr<os::ProcessIdentity> process = os::GetProcessIdentity(*pid);
    std::error_code error;
    if (process.ok() && std::filesystem::equivalent(link, match->second, error)) {
      processes.push_back(*process);
    }
  }
  return processes;
}

}  // namespace

absl::Status KillProcessesInNamespaces(std::span<const path> files) {
  std::map<ino_t, path> namespaces;
  for (const path& file : files) {
    if (const ino_t inode = GetInode(file); inode != 0) namespaces.emplace(inode, file);
  }
  // Repeats because a process can fork between the search and the signal.
  for (int round = 0; round < kMaxKillRounds; ++round) {
    const std::vector<os::ProcessIdentity> processes = FindProcesses(namespaces);
    if (processes.empty()) return absl::OkStatus();
    for (const auto process : processes) os::SendSignal(process, SIGKILL).IgnoreError();
    for (const auto process : processes) {
      if (!os::WaitForExit(process, kProcessExitTimeout)) {
        return MakeFailedPrecondition("process {} survived SIGKILL for {}", process.pid,
                                      FormatDuration(kProcessExitTimeout));
      }
    }
  }
  return MakeFailedPrecondition("new processes keep appearing in the cluster's namespaces");
}

}  // namespace shardnat::cluster
