#include "load/faults/injector.h"

#include <algorithm>
#include <array>
#include <functional>

#include "base/status.h"
#include "load/faults/cpu_limiter.h"
#include "load/faults/selector_resolver.h"
#include "load/workload/dedicated_addresses.h"
#include "operations/address_actions.h"
#include "operations/tenants.h"
#include "os/parallel.h"

namespace shardnat::load {
namespace {

using operations::ShardAction;

constexpr Micros kStatusPollInterval = 200ms;

std::vector<NodeLink> ListLinks(const NodeSet& sources, const NodeSet& destinations,
                                bool is_bidirectional) {
  std::vector<NodeLink> links;
  for (const int source_index : sources.indexes) {
    for (const int destination_index : destinations.indexes) {
      const Node source{sources.role, source_index};
      const Node destination{destinations.role, destination_index};
      if (source == destination) continue;
      links.push_back({source, destination});
      if (is_bidirectional) links.push_back({destination, source});
    }
  }
  return links;
}

bool AreDrained(const operations::ClusterStatus& status, const NodeSet& shards) {
  return std::all_of(shards.indexes.begin(), shards.indexes.end(), [&](int index) {
    const operations::ShardStatus* shard = status.FindShard(static_cast<ShardId>(index));
    return shard != nullptr && shard->is_drained;
  });
}

bool IsRestored(const operations::ClusterStatus& status, Node node) {
  const std::vector<const operations::NodeStatus*> nodes = status.GetNodes();
  const bool is_ready = std::any_of(nodes.begin(), nodes.end(), [node](const auto* entry) {
    return entry->name == node.GetName() && entry->IsReady();
  });
  const auto awaits_failback = [node](const operations::SliceStatus& slice) {
    return node == Node{Role::kShard, ToNumber(slice.native_shard)} &&
           slice.owner != slice.native_shard;
  };
  return status.is_healthy && status.store_error.empty() &&
         (is_ready || node.role == Role::kControlPlane) &&
         std::none_of(status.slices.begin(), status.slices.end(), awaits_failback);
}

}  // namespace

absl::Status Injector::ExecuteEvent() {
  record_.is_skipped = false;
  record_.interval.begin = context_.clock.ReadTime();
  record_.full_effect = {kNoTime, kNoTime};
  absl::Status status = ExecuteAction();
  const Micros end = context_.clock.ReadTime();
  record_.interval.end = end;
  record_.full_effect = {std::min(record_.full_effect.begin, end),
                         std::min(record_.full_effect.end, end)};
  return status;
}

absl::Status Injector::ExecuteAction() {
  switch (event_.action) {
    case Action::kCrash:
    case Action::kRestartHosts:
      return CrashNodes();
    case Action::kRestart:
      return StartNodes(record_.target);
    case Action::kPause:
      return PauseNodes();
    case Action::kThrottle:
      return ThrottleNodes();
    case Action::kLimitCpu: {
      const size_t count = record_.target.indexes.size();
      return os::RunInParallel(count, std::bind_front(&Injector::LimitCpuTime, this), count);
    }
    case Action::kPartition:
    case Action::kDegradeLink:
      return record_.target.role == Role::kHost || record_.destination.role == Role::kHost
                 ? ImpairHostLinks()
                 : ImpairNodeLinks();
    case Action::kAddShard:
      return AddShards();
    case Action::kDrain:
      return StartShardAction(ShardAction::kDrain);
    case Action::kStopWhenDrained:
      return StopWhenDrained();
    case Action::kRollingRestart:
      return RestartNodesInTurn();
    case Action::kDelayMap:
      return DelayMap();
    case Action::kAllocateAddresses:
      return AllocateAddresses();
    case Action::kSetSessionCap:
      return ChangeSessionCap();
    case Action::kCloseFlows: {
      const std::vector<Ipv4Prefix> prefixes =
          GetNativePrefixes(context_.deployment.GetOperator().GetStatus(), record_.target);
      const Micros now = context_.clock.ReadTime();
      RETURN_IF_ERROR(context_.traffic.CloseFlows(prefixes, {now, now + *event_.duration}));
      break;
    }
    case Action::kScaleArrivals:
    case Action::kOpenFlows:
    case Action::kSendInvalidPackets:
      break;  // The generators follow the schedule by themselves.
  }
  HoldEffect();
  return absl::OkStatus();
}

// The operator's command accepts a shard that is already a member, and then changes nothing.
absl::Status Injector::AddShards() {
  if (context_.parts.IsCoordinator()) {
    const operations::ClusterStatus status = context_.deployment.GetOperator().GetStatus();
    for (const int index : record_.target.indexes) {
      const operations::ShardStatus* shard = status.FindShard(static_cast<ShardId>(index));
      if (shard != nullptr && shard->is_member) {
        return MakeFailedPrecondition("shard-{} is already a member of the cluster", index);
      }
    }
  }
  RETURN_IF_ERROR(StartNodes(record_.target));
  return StartShardAction(ShardAction::kAdd);
}

absl::Status Injector::CrashNodes() {
  RETURN_IF_ERROR(KillNodes(record_.target));
  return HoldEffect() ? StartNodes(record_.target) : absl::OkStatus();
}

absl::Status Injector::PauseNodes() {
  RETURN_IF_ERROR(SetPaused(true));
  HoldEffect();
  return SetPaused(false);
}

absl::Status Injector::ThrottleNodes() {
  const RunClock& clock = context_.clock;
  const Micros end = GetScheduledEnd();
  record_.full_effect.begin = record_.interval.begin;
  for (Micros start = record_.interval.begin; start < end && clock.WaitUntil(start);
       start += event_.throttle_period) {
    RETURN_IF_ERROR(SetPaused(true));
    clock.WaitUntil(std::min(end, start + event_.throttle_period - event_.throttle_run));
    RETURN_IF_ERROR(SetPaused(false));
  }
  return absl::OkStatus();
}

absl::Status Injector::LimitCpuTime(size_t position) {
  const NodeSet& nodes = record_.target;
  const auto process = processes_.FindProcess({nodes.role, nodes.indexes[position]});
  if (!process) return absl::OkStatus();
  const Micros end = std::min(GetScheduledEnd(), context_.workload.phases.GetEnd());
  return LimitWorkerCpuTime(*process, event_.throttle_run, event_.throttle_period,
                            context_.clock.ToMachineTime(end));
}

absl::Status Injector::ImpairHostLinks() {
  const bool is_source = record_.target.role == Role::kHost;
  const NodeSet& hosts = is_source ? record_.target : record_.destination;
  const NodeSet& peers = is_source ? record_.destination : record_.target;
  // Hosts exchange packets neither with each other nor with the control plane.
  const bool has_link = peers.role == Role::kShard || peers.role == Role::kRouter;
  HostLinkFault fault{.impairment = event_.action == Action::kPartition
                                        ? LinkImpairment{.loss_fraction = 1}
                                        : event_.impairment,
                      .is_outbound = has_link && (is_source || event_.is_bidirectional),
                      .is_inbound = has_link && (!is_source || event_.is_bidirectional),
                      .routers = peers.role == Role::kRouter ? peers.indexes : std::vector<int>()};
  const Deployment& deployment = context_.deployment;
  fault.has_all_shards = !peers.is_named;
  for (const int index : peers.role == Role::kShard ? peers.indexes : std::vector<int>()) {
    if (const auto address = deployment.FindDeliveryAddress({Role::kShard, index})) {
      fault.shard_addresses.insert(*address);
    }
  }
  RETURN_IF_ERROR(context_.traffic.ApplyToHosts(hosts.indexes, [&](SimulatedHost& host) {
    host.AddLinkFault(event_.file_index, fault);
    return absl::OkStatus();
  }));
  HoldEffect();
  return context_.traffic.ApplyToHosts(hosts.indexes, [&](SimulatedHost& host) {
    host.RemoveLinkFault(event_.file_index);
    return absl::OkStatus();
  });
}

absl::Status Injector::ImpairNodeLinks() {
  Deployment& deployment = context_.deployment;
  const std::vector<NodeLink> links =
      ListLinks(record_.target, record_.destination, event_.is_bidirectional);
  const RandomStream random =
      RandomStream(context_.seed).DeriveStream("links").DeriveStream(event_.file_index);
  ASSIGN_OR_RETURN(const RevertAction restore_links,
                   event_.action == Action::kPartition
                       ? deployment.CutLinks(links)
                       : deployment.ImpairLinks(links, event_.impairment, random));
  HoldEffect();
  return restore_links();
}

absl::Status Injector::DelayMap() {
  const Time end = context_.clock.ToMachineTime(GetScheduledEnd());
  RETURN_IF_ERROR(context_.traffic.ApplyToHosts(record_.target.indexes, [end](SimulatedHost& host) {
    host.HoldMapUntil(end);
    return absl::OkStatus();
  }));
  HoldEffect();
  return absl::OkStatus();
}

absl::Status Injector::ChangeSessionCap() {
  const auto set_cap = [this](std::optional<int64_t> session_cap) {
    if (!context_.parts.IsCoordinator()) return absl::OkStatus();
    return SetSessionCap(context_.deployment.GetOperator(), context_.workload, event_.tenant_group,
                         session_cap);
  };
  RETURN_IF_ERROR(set_cap(event_.session_cap));
  if (!event_.duration || !HoldEffect()) return absl::OkStatus();
  return set_cap(context_.workload.tenant_groups[event_.tenant_group].session_cap);
}

absl::Status Injector::AllocateAddresses() {
  const auto set_dedicated = [this](bool is_dedicated) {
    if (!context_.parts.IsCoordinator()) return absl::OkStatus();
    return SetDedicated(context_.deployment.GetOperator(), context_.workload, event_.tenant_group,
                        is_dedicated);
  };
  RETURN_IF_ERROR(set_dedicated(true));
  if (!HoldEffect() || !event_.duration) return absl::OkStatus();
  return set_dedicated(false);
}

// Retries as an operator would, because a new shard must register and etcd may be unavailable.
absl::Status Injector::StartShardAction(ShardAction action) {
  constexpr Micros kCommandTimeout = 60s;
  if (!context_.parts.IsCoordinator()) return absl::OkStatus();
  for (const int shard : record_.target.indexes) {
    absl::Status status;
    do {
      status = operations::StartShardAction(context_.deployment.GetOperator(), action,
                                            std::array{static_cast<ShardId>(shard)});
    } while (!status.ok() && context_.clock.ReadTime() < record_.interval.begin + kCommandTimeout &&
             context_.clock.WaitFor(kStatusPollInterval));
    RETURN_IF_ERROR(status);
  }
  return absl::OkStatus();
}

absl::Status Injector::StopWhenDrained() {
  const Micros deadline = record_.interval.begin + event_.timeout;
  while (!AreDrained(context_.deployment.GetOperator().GetStatus(), record_.target)) {
    record_.has_timed_out = context_.clock.ReadTime() >= deadline;
    record_.is_skipped = !record_.has_timed_out && !context_.clock.WaitFor(kStatusPollInterval);
    if (record_.is_skipped) return absl::OkStatus();
    if (record_.has_timed_out) break;
  }
  record_.interval.begin = context_.clock.ReadTime();
  return KillNodes(record_.target);
}

absl::Status Injector::RestartNodesInTurn() {
  const NodeSet& nodes = record_.target;
  const Micros spacing = *event_.duration / nodes.indexes.size();
  Micros time = record_.interval.begin;
  for (const int index : nodes.indexes) {
    const Node node{nodes.role, index};
    if (!context_.clock.WaitUntil(time))
      return MakeFailedPrecondition("the run ended before {}", node.GetName());
    time += spacing;
    if (node.role == Role::kHost) {
      RETURN_IF_ERROR(StartNodes({node.role, {index}}));
      continue;
    }
    RETURN_IF_ERROR(processes_.StopNode(node));
    RETURN_IF_ERROR(processes_.StartNode(node));
    RETURN_IF_ERROR(WaitUntilRestored(node));
    context_.report_progress("restarted " + node.GetName());
  }
  return absl::OkStatus();
}

absl::Status Injector::WaitUntilRestored(Node node) {
  while (context_.clock.WaitFor(kStatusPollInterval)) {
    if (IsRestored(context_.deployment.GetOperator().GetStatus(), node)) return absl::OkStatus();
  }
  return MakeFailedPrecondition("the run ended before {} was back in service", node.GetName());
}

bool Injector::HoldEffect() {
  record_.full_effect.begin = context_.clock.ReadTime();
  const bool is_complete = context_.clock.WaitUntil(GetScheduledEnd());
  record_.full_effect.end = context_.clock.ReadTime();
  return is_complete;
}

Micros Injector::GetScheduledEnd() const {
  constexpr Micros kBeyondEndOfRun = 24h;
  if (!event_.duration) return context_.workload.phases.GetEnd() + kBeyondEndOfRun;
  return record_.interval.begin + *event_.duration;
}

absl::Status Injector::KillNodes(const NodeSet& nodes) {
  if (nodes.role == Role::kHost) {
    return context_.traffic.ApplyToHosts(nodes.indexes, [](SimulatedHost& host) {
      host.StopAgent();
      return absl::OkStatus();
    });
  }
  return os::RunInParallel(nodes.indexes.size(), [&](size_t position) {
    return processes_.CrashNode({nodes.role, nodes.indexes[position]}, event_.is_silent);
  });
}

absl::Status Injector::StartNodes(const NodeSet& nodes) {
  if (nodes.role == Role::kHost)
    return context_.traffic.ApplyToHosts(nodes.indexes, &SimulatedHost::StartAgent);
  return os::RunInParallel(nodes.indexes.size(), [&](size_t position) {
    return processes_.StartNode({nodes.role, nodes.indexes[position]});
  });
}

absl::Status Injector::SetPaused(bool is_paused) {
  const NodeSet& nodes = record_.target;
  if (nodes.role == Role::kHost) {
    return context_.traffic.ApplyToHosts(
        nodes.indexes, [is_paused](SimulatedHost& host) { return host.SetPaused(is_paused); });
  }
  for (const int index : nodes.indexes) {
    const Node node{nodes.role, index};
    if (event_.stalls_machine)
      RETURN_IF_ERROR(context_.deployment.SetMachineStalled(node, is_paused));
    processes_.SetPaused(node, is_paused);
  }
  return absl::OkStatus();
}

absl::Status SetSessionCap(operations::OperatorClient& client, const Workload& workload,
                           std::optional<size_t> group_index, std::optional<int64_t> session_cap) {
  const std::vector<TenantGroup>& groups = workload.tenant_groups;
  uint32_t tenant_index = workload.GetFirstTenantIndex(group_index.value_or(groups.size()));
  std::vector<TenantId> tenants(group_index ? groups[*group_index].tenant_count : 1);
  for (TenantId& tenant : tenants) tenant = GetTenantId(tenant_index++);
  return operations::SetSessionCap(client, tenants, session_cap.value_or(kMaxSessionCap));
}

absl::Status SetDedicated(operations::OperatorClient& client, const Workload& workload,
                          size_t group_index, bool is_dedicated) {
  constexpr Duration kCommitTimeout = 30s;
  const Ipv4Prefix pool = GetDedicatedPool(workload).value();
  std::vector<std::pair<TenantId, Ipv4Address>> assignments;
  for (uint32_t index = workload.GetFirstTenantIndex(group_index);
       index < workload.GetFirstTenantIndex(group_index + 1); ++index) {
    assignments.emplace_back(GetTenantId(index), GetDedicatedAddress(pool, index));
  }
  ASSIGN_OR_RETURN(const operations::AddressChange last_change,
                   operations::ChangeAssignments(client, assignments, is_dedicated));
  if (WaitForCommits(client, last_change, kCommitTimeout).empty()) return absl::OkStatus();
  return absl::DeadlineExceededError("a slice has not committed the tenants' addresses");
}

}  // namespace shardnat::load
