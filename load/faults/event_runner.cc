#include "load/faults/event_runner.h"

#include <set>
#include <thread>

#include "base/status.h"
#include "load/driver/thread_priority.h"
#include "load/faults/injector.h"
#include "load/faults/selector_resolver.h"

namespace shardnat::load {
namespace {

absl::Status CheckNodesExist(const WorkloadEvent& event, const EventRecord& record,
                             const Deployment& deployment) {
  if (event.action == Action::kAddShard || event.action == Action::kDrain ||
      event.action == Action::kCloseFlows || record.target.role == Role::kHost ||
      record.destination.role == Role::kHost) {
    return absl::OkStatus();
  }
  const std::vector<Node> existing_nodes = deployment.ListNodes();
  for (const NodeSet& nodes : {record.target, record.destination}) {
    for (const int index : nodes.indexes) {
      const Node node{nodes.role, index};
      if (std::ranges::count(existing_nodes, node) == 0) {
        return MakeFailedPrecondition("the cluster has no {}", node.GetName());
      }
    }
  }
  return absl::OkStatus();
}

absl::Status ResolveEvent(const RunContext& context, const WorkloadEvent& event,
                          SelectorResolver& resolver, EventRecord& record) {
  const RandomStream random =
      RandomStream(context.seed).DeriveStream("selectors").DeriveStream(event.file_index);
  if (event.target) {
    ASSIGN_OR_RETURN(record.target, resolver.ResolveSelector(*event.target, random));
  }
  if (event.destination) {
    ASSIGN_OR_RETURN(record.destination, resolver.ResolveSelector(*event.destination, random));
  }
  for (const Selector& selector : event.prefixes_of) {
    ASSIGN_OR_RETURN(const NodeSet shards, resolver.ResolveSelector(selector, random));
    record.target.AddNodes(shards);
  }
  resolver.RegisterEvent(event, record.target);
  return CheckNodesExist(event, record, context.deployment);
}

// The failure of an operator's action is the gateway's, whereas a fault that was not injected is
// the harness's.
bool IsOperatorAction(Action action) {
  return action == Action::kAddShard || action == Action::kDrain || action == Action::kRestart ||
         action == Action::kRollingRestart || action == Action::kSetSessionCap ||
         action == Action::kAllocateAddresses;
}

}  // namespace

RunRecord RunEvents(const RunContext& context, ProcessSupervisor& processes) {
  RaiseThreadPriority();
  const std::vector<WorkloadEvent>& events = context.workload.events;
  RunRecord record;
  record.events.resize(events.size());
  std::vector<absl::Status> results(events.size());
  SelectorResolver resolver(context);
  std::vector<std::jthread> threads;
  size_t next = 0;
  while (next < events.size() &&
         context.clock.WaitUntil(context.workload.GetInterval(events[next]).begin)) {
    // Simultaneous events are resolved before any of them changes the gateway.
    size_t end = next;
    for (; end < events.size() && events[end].at == events[next].at; ++end) {
      results[end] = ResolveEvent(context, events[end], resolver, record.events[end]);
    }
    for (; next < end; ++next) {
      if (!results[next].ok()) continue;
      context.report_progress(DescribeEvent(events[next], record.events[next]));
      threads.emplace_back([&, index = next] {
        results[index] =
            Injector(context, processes, events[index], record.events[index]).ExecuteEvent();
      });
    }
  }
  threads.clear();
  for (size_t index = 0; index < events.size(); ++index) {
    const bool lacks_alias = record.events[index].is_skipped && absl::IsNotFound(results[index]);
    if (results[index].ok() || lacks_alias) continue;
    (IsOperatorAction(events[index].action) ? record.failed_operations : record.harness_problems)
        .push_back(fmt::format("{}: {}", DescribeEvent(events[index], record.events[index]),
                               static_cast<std::string>(results[index].message())));
  }
  return record;
}

}  // namespace shardnat::load
