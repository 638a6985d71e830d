#include "load/faults/cpu_limiter.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <sys/ptrace.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <optional>
#include <thread>
#include <vector>

#include "base/status.h"
#include "os/clock.h"
#include "os/file_descriptor.h"
#include "os/scheduling.h"
#include "os/system_error.h"

namespace shardnat::load {
namespace {

constexpr int kWorkerPriority = 1;
constexpr int kLimiterPriority = 2;

// Stops one thread with ptrace. A SIGSTOP would wake every thread of the process twice in each
// period, which takes the worker's CPU time and can fill the time in which it may run.
class TracedWorker {
 public:
  explicit TracedWorker(const std::filesystem::path& task_directory)
      : id_(std::stoi(task_directory.filename())),
        statistics_(open((task_directory / "schedstat").c_str(), O_RDONLY | O_CLOEXEC)) {}

  absl::Status Attach() const {
    RETURN_IF_ERROR(SetPriority(kWorkerPriority));
    return CheckUnlessExited(ptrace(PTRACE_SEIZE, id_, 0, 0), "trace");
  }
  absl::Status Detach() {
    if (TryStop()) ptrace(PTRACE_DETACH, id_, 0, GetPendingSignal());
    return SetPriority(0);
  }

  // Returns false if the thread has exited.
  bool TryStop() {
    if (stop_status_) return true;
    int status = 0;
    pid_t result = waitpid(id_, &status, __WALL | WNOHANG);  // A signal may have stopped it.
    if (result == 0) {
      ptrace(PTRACE_INTERRUPT, id_, 0, 0);
      result = waitpid(id_, &status, __WALL);
    }
    if (result == id_ && WIFSTOPPED(status)) stop_status_ = status;
    return stop_status_.has_value();
  }
  // After TryStop(). The thread stays stopped while its whole process is.
  void Continue() {
    const bool is_process_stopped = IsEventStop() && WSTOPSIG(*stop_status_) != SIGTRAP;
    ptrace(is_process_stopped ? PTRACE_LISTEN : PTRACE_CONT, id_, 0, GetPendingSignal());
    stop_status_.reset();
  }

  Duration ReadCpuTime() const {
    std::array<char, 80> text{};
    if (pread(statistics_.Get(), text.data(), text.size() - 1, 0) <= 0) return 0s;
    return Duration(std::strtoll(text.data(), nullptr, 10));
  }

 private:
  bool IsEventStop() const { return *stop_status_ >> 16 == PTRACE_EVENT_STOP; }
  intptr_t GetPendingSignal() const { return IsEventStop() ? 0 : WSTOPSIG(*stop_status_); }
  absl::Status CheckUnlessExited(int64_t result, std::string_view action) const {
    return os::CheckSystemCall(result < 0 && errno != ESRCH ? -1 : 0, "cannot {} thread {}", action,
                               id_);
  }
  // A `priority` of 0 selects the ordinary policy.
  absl::Status SetPriority(int priority) const {
    const sched_param parameters = {.sched_priority = priority};
    return CheckUnlessExited(
        sched_setscheduler(id_, priority == 0 ? SCHED_OTHER : SCHED_RR, &parameters),
        "set the priority of");
  }

  pid_t id_;
  os::FileDescriptor statistics_;
  std::optional<int> stop_status_;  // From waitpid(), while the thread is stopped.
};

std::vector<TracedWorker> ListWorkers(pid_t pid) {
  std::vector<TracedWorker> workers;
  std::error_code error;  // A process that has exited has no threads.
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    if (name.starts_with("worker-")) workers.emplace_back(entry.path());
  }
  return workers;
}

Duration ReadTotalCpuTime(const std::vector<TracedWorker>& workers) {
  Duration total{};
  for (const TracedWorker& worker : workers) total += worker.ReadCpuTime();
  return total;
}

void RunPeriods(std::vector<TracedWorker>& workers, Duration quota, Duration period,
                Time end_time) {
  // A stop takes effect late, so each period makes up for what the earlier ones used or left.
  Duration balance{};
  // If this thread is delayed while the workers run, they owe many quotas. A stop for all of those
  // would be a pause, which is another fault, so they repay that debt gradually.
  const Duration min_balance = -4 * quota;
  Duration deferred_debt{};
  Duration used_time = ReadTotalCpuTime(workers);
  for (Time start = os::ReadClock(); start < end_time; start += period) {
    if (!std::ranges::all_of(workers, &TracedWorker::TryStop)) return;
    std::this_thread::sleep_for(start + period - os::ReadClock());
    const Duration previous_time = std::exchange(used_time, ReadTotalCpuTime(workers));
    balance = std::min({balance + quota - (used_time - previous_time), 2 * quota, period});
    const Duration repayment = std::min({deferred_debt, quota / 4, balance - min_balance});
    deferred_debt -= repayment;
    balance -= repayment;
    if (balance <= 0s) continue;
    std::ranges::for_each(workers, &TracedWorker::Continue);
    std::this_thread::sleep_for(balance);
  }
}

}  // namespace

absl::Status LimitWorkerCpuTime(os::ProcessIdentity process, Duration quota, Duration period,
                                Time end_time) {
  std::vector<TracedWorker> workers = ListWorkers(process.pid);
  if (workers.empty() || !os::IsAlive(process)) return absl::OkStatus();
  absl::Status status = os::SetThreadRealtimePriority(kLimiterPriority);
  for (const TracedWorker& worker : workers) status.Update(worker.Attach());
  if (status.ok()) RunPeriods(workers, quota, period, end_time);
  for (TracedWorker& worker : workers) status.Update(worker.Detach());
  return status;
}

}  // namespace shardnat::load
