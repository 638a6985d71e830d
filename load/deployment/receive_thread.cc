#include "load/deployment/receive_thread.h"

#include <fcntl.h>
#include <sched.h>
#include <sys/file.h>

#include <fstream>
#include <set>

#include "absl/strings/numbers.h"
#include "base/status.h"
#include "os/file.h"
#include "os/system_error.h"

namespace shardnat::load {
namespace {

std::set<pid_t> ListReceiveThreads() {
  std::set<pid_t> threads;
  std::error_code ignored_error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc", ignored_error)) {
    pid_t thread = 0;
    if (!absl::SimpleAtoi(entry.path().filename().native(), &thread)) continue;
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    if (name.starts_with("napi/eth0-")) threads.insert(thread);
  }
  return threads;
}

// Linux 6.1 does not tell the thread of a device, and all machines' threads have the same name.
absl::StatusOr<pid_t> CreateReceiveThread(const cluster::Machine& machine) {
  const std::filesystem::path& network_namespace = machine.network_namespace;
  ASSIGN_OR_RETURN(const os::FileDescriptor lock,
                   os::OpenFile(network_namespace.parent_path(), O_RDONLY | O_DIRECTORY));
  RETURN_IF_ERROR(os::CheckSystemCall(TEMP_FAILURE_RETRY(flock(lock.Get(), LOCK_EX)),
                                      "cannot lock the directory of {}",
                                      network_namespace.native()));
  // With GRO, the thread remains while no XDP program is attached.
  RETURN_IF_ERROR(
      os::RunCommand({{"ethtool", "-K", "eth0", "gro", "on"}, network_namespace}).status());
  const std::set<pid_t> earlier_threads = ListReceiveThreads();
  RETURN_IF_ERROR(os::RunCommand({{"ip", "netns", "exec", network_namespace.filename(), "tee",
                                   "/sys/class/net/eth0/threaded"}},
                                 "1")
                      .status());
  std::set<pid_t> threads = ListReceiveThreads();
  std::erase_if(threads, [&](pid_t thread) { return earlier_threads.contains(thread); });
  if (threads.size() == 1) return *threads.begin();
  return MakeFailedPrecondition(
      "expected 1 new NAPI thread in /proc for the eth0 of {}, but found {}; the CPU time of XDP "
      "cannot be measured from inside a PID namespace",
      machine.name, threads.size());
}

}  // namespace

absl::StatusOr<pid_t> StartReceiveThread(const cluster::Manifest& manifest,
                                         const cluster::Machine& machine) {
  const std::filesystem::path path = manifest.GetNodeDirectory(machine) / "receive-thread.pid";
  pid_t thread = 0;
  if (!(std::ifstream(path) >> thread)) {
    ASSIGN_OR_RETURN(thread, CreateReceiveThread(machine));
    RETURN_IF_ERROR(os::WriteFileAtomically(path, std::to_string(thread)));
  }
  cpu_set_t cpus;
  sched_getaffinity(0, sizeof(cpus), &cpus);
  RETURN_IF_ERROR(os::CheckSystemCall(sched_setaffinity(thread, sizeof(cpus), &cpus),
                                      "cannot set the CPUs of the NAPI thread of {}",
                                      machine.name));
  // Like a softirq, it preempts every process. Without that, a run merely has more route flips.
  const sched_param priority{.sched_priority = 1};
  sched_setscheduler(thread, SCHED_FIFO, &priority);
  return thread;
}

}  // namespace shardnat::load
