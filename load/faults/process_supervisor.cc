#include "load/faults/process_supervisor.h"

#include <algorithm>
#include <csignal>

#include "base/status.h"
#include "load/faults/process_usage.h"

namespace shardnat::load {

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

std::optional<os::ProcessIdentity> ProcessSupervisor::FindProcess(Node node) {
  const std::lock_guard lock(mutex_);
  const auto process = running_processes_.find(node);
  if (process == running_processes_.end()) return std::nullopt;
  return process->second.identity;
}

RunRecord ProcessSupervisor::SampleProcesses() {
  RunRecord record;
  const os::FileDescriptor bpf_timing = EnableBpfTiming();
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
    const pid_t pid = process.identity.pid;
    const bool runs_xdp = node.role == Role::kShard || node.role == Role::kRouter;
    const Duration cpu_time = std::max(
        process.cpu_time, ReadCpuTime(pid).value_or(0s) + (runs_xdp ? ReadBpfRunTime(pid) : 0s));
    sample.cpu_seconds[ToNumber(node.role)] +=
        ToSeconds(cpu_time - std::exchange(process.cpu_time, cpu_time));
    if (node.role == Role::kShard) sample.shard_resident_bytes += ReadResidentBytes(pid);
  }
  return sample;
}

}  // namespace shardnat::load
