#include "load/faults/cpu_limiter.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <thread>
#include <vector>

#include "base/status.h"
#include "os/clock.h"
#include "os/file_descriptor.h"
#include "os/scheduling.h"
#include "os/system_error.h"

namespace shardnat::load {
namespace {

// The other threads run only briefly, and must not wait behind a worker.
constexpr int kWorkerPriority = 1;
constexpr int kOtherThreadPriority = 2;
constexpr int kLimiterPriority = 3;

struct ProcessThread {
  bool IsWorker() const { return statistics.IsValid(); }

  pid_t id = 0;
  os::FileDescriptor statistics;  // Its schedstat, only if it is a worker.
};

std::vector<ProcessThread> ListThreads(pid_t pid) {
  std::vector<ProcessThread> threads;
  std::error_code error;  // A process that has exited has no threads.
  for (const auto& entry :
       std::filesystem::directory_iterator(fmt::format("/proc/{}/task", pid), error)) {
    std::string name;
    std::ifstream(entry.path() / "comm") >> name;
    threads.push_back({std::stoi(entry.path().filename())});
    if (!name.starts_with("worker-")) continue;
    threads.back().statistics =
        os::FileDescriptor(open((entry.path() / "schedstat").c_str(), O_RDONLY | O_CLOEXEC));
  }
  return threads;
}

// A `priority` of 0 selects the ordinary policy.
absl::Status SetPriority(const ProcessThread& thread, int priority) {
  const sched_param parameters = {.sched_priority = priority};
  const int result =
      sched_setscheduler(thread.id, priority == 0 ? SCHED_OTHER : SCHED_RR, &parameters);
  return os::CheckSystemCall(errno == ESRCH ? 0 : result, "cannot set the priority of thread {}",
                             thread.id);
}

Duration ReadWorkerCpuTime(const std::vector<ProcessThread>& threads) {
  Duration total{};
  for (const ProcessThread& thread : threads) {
    std::array<char, 80> text{};
    if (thread.IsWorker() && pread(thread.statistics.Get(), text.data(), text.size() - 1, 0) > 0) {
      total += Duration(std::strtoll(text.data(), nullptr, 10));
    }
  }
  return total;
}

}  // namespace

absl::Status LimitWorkerCpuTime(os::ProcessIdentity process, Duration quota, Duration period,
                                Time end_time) {
  const std::vector<ProcessThread> threads = ListThreads(process.pid);
  const auto worker = std::ranges::find_if(threads, &ProcessThread::IsWorker);
  if (worker == threads.end() || !os::IsAlive(process)) return absl::OkStatus();
  // A signal for the whole process would wait while its main thread is in a slow system call.
  const auto try_send_signal = [&](int signal) {
    return tgkill(process.pid, worker->id, signal) == 0;
  };
  RETURN_IF_ERROR(os::SetThreadRealtimePriority(kLimiterPriority));
  for (const ProcessThread& thread : threads) {
    RETURN_IF_ERROR(
        SetPriority(thread, thread.IsWorker() ? kWorkerPriority : kOtherThreadPriority));
  }
  // A signal takes effect late, so each period makes up for what the earlier ones used or left.
  Duration balance{};
  Duration used_time = ReadWorkerCpuTime(threads);
  for (Time start = os::ReadClock(); start < end_time; start += period) {
    if (!try_send_signal(SIGSTOP)) return absl::OkStatus();
    std::this_thread::sleep_for(start + period - os::ReadClock());
    const Duration previous_time = std::exchange(used_time, ReadWorkerCpuTime(threads));
    balance = std::min({balance + quota - (used_time - previous_time), 2 * quota, period});
    if (balance <= 0s) continue;
    if (!try_send_signal(SIGCONT)) return absl::OkStatus();
    std::this_thread::sleep_for(balance);
  }
  try_send_signal(SIGCONT);
  for (const ProcessThread& thread : threads) RETURN_IF_ERROR(SetPriority(thread, 0));
  return absl::OkStatus();
}

}  // namespace shardnat::load
