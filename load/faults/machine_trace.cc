#include "load/faults/machine_trace.h"

#include <fmt/format.h>
#include <unistd.h>

#include "load/faults/process_usage.h"
#include "os/file.h"

namespace shardnat::load {
namespace {

nlohmann::json DescribeProcess(pid_t pid) {
  nlohmann::json threads = nlohmann::json::object();
  for (const auto& [name, times] : ReadThreadTimes(pid)) {
    threads[name] = {times.thread_count, times.user / 1ms, times.system / 1ms,
                     times.runnable / 1ms};
  }
  return {{"pid", pid}, {"threads", std::move(threads)}, {"bpf_ms", ReadBpfRunTime(pid) / 1ms}};
}

}  // namespace

void TraceMachine(const RunContext& context) {
  for (Micros time = 0s; context.clock.WaitUntil(time); time += 1s) {
    const std::string statistics = os::ReadFile("/proc/stat").value_or("");
    nlohmann::json row = {{"second", time / 1s},
                          {"cpu_count", sysconf(_SC_NPROCESSORS_ONLN)},
                          {"cpu", statistics.substr(0, statistics.find('\n'))},
                          {"devices", os::ReadFile("/proc/self/net/dev").value_or("")},
                          {"processes", {{"load", DescribeProcess(getpid())}}}};
    for (const auto& [node, process] : context.deployment.GetProcesses()) {
      if (os::IsAlive(process)) row["processes"][node.GetName()] = DescribeProcess(process.pid);
    }
    context.trace.WriteRow("machine", std::move(row));
  }
}

}  // namespace shardnat::load
