#pragma once

#include <map>
#include <mutex>

#include "load/faults/run_context.h"

namespace shardnat::load {

// Starts and stops the gateway's processes, measures their CPU time and memory, and notices exits
// that no event caused. It ignores nodes that another part controls. Thread-safe.
class ProcessSupervisor {
 public:
  ProcessSupervisor(const RunContext& context,
                    const std::map<Node, os::ProcessIdentity>& processes);

  // Each does nothing if the node is already in the resulting state.
  absl::Status StartNode(Node node);
  absl::Status CrashNode(Node node, bool is_silent);
  absl::Status StopNode(Node node);
  // Does nothing for a node that is not running.
  void SetPaused(Node node, bool is_paused);
  // Returns nullopt for a node that is not running.
  std::optional<os::ProcessIdentity> FindProcess(Node node);

  // Takes a sample every second until the clock stops, and returns the samples and exits.
  RunRecord SampleProcesses();

 private:
  struct Process {
    os::ProcessIdentity identity;
    Duration cpu_time{};  // At the last sample.
  };

  // Stops observing `node`. Returns whether it was running.
  bool ReleaseNode(Node node);
  ResourceSample TakeSample(std::vector<std::string>& unscripted_exits);

  const RunContext& context_;
  std::mutex mutex_;
  std::map<Node, Process> running_processes_;  // Guarded by mutex_.
};

}  // namespace shardnat::load
