#include "load/faults/process_supervisor.h"

#include <unistd.h>

#include <csignal>
#include <ctime>
#include <fstream>

#include "base/status.h"

namespace shardnat::load {
namespace {

std::optional<Duration> ReadCpuTime(pid_t pid) {
  clockid_t clock = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &time) != 0)
    return std::nullopt;
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}

uint64_t ReadResidentBytes(pid_t pid) {
  uint64_t total_page_count = 0;
  uint64_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> total_page_count >> resident_page_count;
  return resident_page_count * getpagesize();
}

}  // namespace

ProcessSupervisor::ProcessSupervisor(const RunContext& context,
                                     const std::map<Node, os::ProcessIdentity>& processes)
    : context_(context) {
  for (const auto& [node, identity] : processes) {
    if (os::IsAlive(identity)) running_processes_[node] = {identity};
  }
}

absl::Status ProcessSupervisor::StartNode(Node node) {
  Deployment& deployment = context_.deployment;
  std::unique_lock lock(mutex_);
  if (!deployment.ControlsNode(node) || running_processes_.contains(node)) return absl::OkStatus();
  lock.unlock();
  RETURN_IF_ERROR(deployment.StartNode(node));
  const os::ProcessIdentity identity = deployment.GetProcesses()[node];
  lock.lock();
  running_processes_[node] = {identity};
  return absl::OkStatus();
}

absl::Status ProcessSupervisor::CrashNode(Node node, bool is_silent) {
  return ReleaseNode(node) ? context_.deployment.CrashNode(node, is_silent) : absl::OkStatus();
}

absl::Status ProcessSupervisor::StopNode(Node node) {
  return ReleaseNode(node) ? context_.deployment.StopNode(node) : absl::OkStatus();
}

void ProcessSupervisor::SetPaused(Node node, bool is_paused) {
  const std::lock_guard lock(mutex_);
  if (const auto process = running_processes_.find(node); process != running_processes_.end()) {
    // The next sample reports a process that has exited.
    os::SendSignal(process->second.identity, is_paused ? SIGSTOP : SIGCONT).IgnoreError();
  }
}

RunRecord ProcessSupervisor::SampleProcesses() {
  RunRecord record;
  context_.clock.WaitUntil(0s);
  TakeSample(record.unscripted_exits);
  while (context_.clock.WaitUntil((record.resources.size() + 1) * 1s)) {
    record.resources.push_back(TakeSample(record.unscripted_exits));
  }
  return record;
}

bool ProcessSupervisor::ReleaseNode(Node node) {
  const std::lock_guard lock(mutex_);
  return running_processes_.erase(node) > 0;
}

ResourceSample ProcessSupervisor::TakeSample(std::vector<std::string>& unscripted_exits) {
  const std::lock_guard lock(mutex_);
  std::erase_if(running_processes_, [&](const auto& entry) {
    if (os::IsAlive(entry.second.identity)) return false;
    unscripted_exits.push_back(fmt::format("{} exited before {:.0f} s", entry.first.GetName(),
                                           ToSeconds(context_.clock.ReadTime())));
    context_.report_progress(unscripted_exits.back());
    return true;
  });
  ResourceSample sample;
  for (auto& [node, process] : running_processes_) {
    const Duration cpu_time = ReadCpuTime(process.identity.pid).value_or(process.cpu_time);
    sample.cpu_seconds[ToNumber(node.role)] +=
        ToSeconds(cpu_time - std::exchange(process.cpu_time, cpu_time));
    if (node.role == Role::kShard)
      sample.shard_resident_bytes += ReadResidentBytes(process.identity.pid);
  }
  AddReceiveCpuTimes(sample);
  return sample;
}

void ProcessSupervisor::AddReceiveCpuTimes(ResourceSample& sample) {
  for (const auto& [node, thread] : context_.deployment.GetReceiveThreads()) {
    Duration& previous_time = receive_cpu_times_[node];
    const Duration cpu_time = ReadCpuTime(thread).value_or(previous_time);
    sample.cpu_seconds[ToNumber(node.role)] +=
        ToSeconds(cpu_time - std::exchange(previous_time, cpu_time));
  }
}

}  // namespace shardnat::load
