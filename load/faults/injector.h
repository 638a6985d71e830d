#pragma once

#include "load/faults/process_supervisor.h"
#include "load/faults/run_context.h"
#include "operations/shard_actions.h"

namespace shardnat::load {

// Carries out one event whose selectors have been resolved. Every part of a run executes every
// event, and acts on the nodes and hosts that it controls.
class Injector {
 public:
  // `record` holds the resolved nodes and receives the actual times.
  Injector(const RunContext& context, ProcessSupervisor& processes, const WorkloadEvent& event,
           EventRecord& record)
      : context_(context), processes_(processes), event_(event), record_(record) {}

  // Returns once the action has been reverted or is complete, or soon after the clock has stopped.
  absl::Status ExecuteEvent();

 private:
  // Each of these applies an action, calls HoldEffect() and reverts the action.
  absl::Status ExecuteAction();
  absl::Status AddShards();
  absl::Status CrashNodes();
  absl::Status PauseNodes();
  absl::Status ThrottleNodes();
  absl::Status LimitCpuTime(size_t position);  // Of that node of the target.
  absl::Status ImpairHostLinks();
  absl::Status ImpairNodeLinks();
  absl::Status DelayMap();
  absl::Status ChangeSessionCap();
  absl::Status AllocateAddresses();

  absl::Status StartShardAction(operations::ShardAction action);
  absl::Status StopWhenDrained();
  absl::Status RestartNodesInTurn();
  absl::Status WaitUntilRestored(Node node);

  // Marks the action as being in full effect for the event's duration. Returns false if the run
  // ends before that.
  bool HoldEffect();
  Micros GetScheduledEnd() const;
  absl::Status KillNodes(const NodeSet& nodes);
  absl::Status StartNodes(const NodeSet& nodes);
  absl::Status SetPaused(bool is_paused);

  const RunContext& context_;
  ProcessSupervisor& processes_;
  const WorkloadEvent& event_;
  EventRecord& record_;
};

// Sets the cap of each tenant of one group, or without `group_index` that of the probes' tenant.
absl::Status SetSessionCap(operations::OperatorClient& client, const Workload& workload,
                           std::optional<size_t> group_index, std::optional<int64_t> session_cap);

// Allocates or releases the address of each tenant of a group, and waits for the commits.
absl::Status SetDedicated(operations::OperatorClient& client, const Workload& workload,
                          size_t group_index, bool is_dedicated);

}  // namespace shardnat::load
