#include "load/workload/event_reader.h"

#include <map>

#include "base/ids.h"

namespace shardnat::load {
namespace {

constexpr double kMaxMultiplier = 1000;
constexpr int kMaxFlowsPerTenant = 100'000'000;
// Shorter than a heartbeat interval, so that a limited node is late but never silent.
constexpr Micros kCpuLimitPeriod = 10ms;
constexpr double kMinCpuFraction = 0.01;

using AliasRoles = std::map<std::string, Role>;

std::optional<Micros> GetDefaultDuration(Action action) {
  if (action == Action::kOpenFlows || action == Action::kCloseFlows) return 1s;
  if (action == Action::kRestartHosts || action == Action::kRollingRestart) return 0s;
  return std::nullopt;
}

void ReadTarget(const TableReader& table, WorkloadEvent& event) {
  table.ReadValue(table.Require("target"), event.target, ParseSelector);
}

void ReadLinkEnds(const TableReader& table, WorkloadEvent& event) {
  table.ReadValue(table.Require("source"), event.target, ParseSelector);
  table.ReadValue(table.Require("destination"), event.destination, ParseSelector);
  event.is_bidirectional = event.action == Action::kDegradeLink;
  table.ReadValue("bidirectional", event.is_bidirectional);
}

void ReadImpairment(const TableReader& table, LinkImpairment& impairment) {
  table.ReadFraction("loss_fraction", impairment.loss_fraction);
  table.ReadFraction("duplicate_fraction", impairment.duplicate_fraction);
  table.ReadDuration("delay_ms", impairment.delay);
  table.ReadDuration("jitter_ms", impairment.jitter);
}

void ReadInvalidPacketRates(const TableReader& table, WorkloadEvent& event) {
  constexpr std::array<const char*, kInvalidPacketKindCount> kKeys = {
      "unsolicited_packets_per_s", "unknown_flow_packets_per_s", "malformed_packets_per_s"};
  for (size_t kind = 0; kind < kKeys.size(); ++kind) {
    table.ReadNumber(kKeys[kind], event.invalid_packets_per_s[kind], 0, TableReader::kMaxRate);
  }
}

void ReadActionFields(const TableReader& table, const Workload& workload, WorkloadEvent& event) {
  switch (event.action) {
    case Action::kCrash:
      ReadTarget(table, event);
      table.ReadValue("silent", event.is_silent);
      table.ReadDuration("restart_after_s", event.duration);
      break;
    case Action::kThrottle:
      ReadTarget(table, event);
      table.ReadDuration(table.Require("run_ms"), event.throttle_run);
      table.ReadDuration(table.Require("period_ms"), event.throttle_period);
      table.ReadValue("machine", event.stalls_machine);
      break;
    case Action::kLimitCpu: {
      ReadTarget(table, event);
      double fraction = 1;
      table.ReadNumber(table.Require("cpu_fraction"), fraction, kMinCpuFraction, 1);
      event.throttle_period = kCpuLimitPeriod;
      event.throttle_run = FromSeconds(fraction * ToSeconds(kCpuLimitPeriod));
      break;
    }
    case Action::kPartition:
      ReadLinkEnds(table, event);
      break;
    case Action::kDegradeLink:
      ReadLinkEnds(table, event);
      ReadImpairment(table, event.impairment);
      break;
    case Action::kStopWhenDrained:
      ReadTarget(table, event);
      table.ReadDuration(table.Require("timeout_s"), event.timeout);
      break;
    case Action::kRestart:
    case Action::kPause:
    case Action::kAddShard:
    case Action::kDrain:
    case Action::kDelayMap:
    case Action::kRestartHosts:
    case Action::kRollingRestart:
      ReadTarget(table, event);
      break;
    case Action::kAllocateAddresses:
      table.ReadReference("tenant_group", event.tenant_group, workload.tenant_groups);
      break;
    case Action::kSetSessionCap:
      table.ReadReference("tenant_group", event.tenant_group, workload.tenant_groups);
      table.ReadNumber(table.Require("session_cap"), event.session_cap, 0, kMaxSessionCap);
      break;
    case Action::kScaleArrivals:
      table.ReadReference("flow_class", event.flow_class, workload.flow_classes);
      table.ReadNumber(table.Require("multiplier"), event.multiplier, 0, kMaxMultiplier);
      break;
    case Action::kOpenFlows:
      table.ReadReference("flow_class", event.flow_class, workload.flow_classes);
      table.ReadNumber(table.Require("flows_per_tenant"), event.flows_per_tenant, 0,
                       kMaxFlowsPerTenant);
      table.ReadValue("allow_port_refusal", event.allows_port_refusal);
      break;
    case Action::kCloseFlows:
      table.ReadArray(table.Require("prefixes_of"), event.prefixes_of, ParseSelector);
      break;
    case Action::kSendInvalidPackets:
      ReadInvalidPacketRates(table, event);
      break;
  }
}

absl::StatusOr<Role> GetBaseRole(const Selector& selector, const Topology& topology,
                                 const AliasRoles& aliases) {
  const int shard_count = topology.shard_count + topology.spare_shard_count;
  switch (selector.base) {
    case Selector::Base::kShard:
      if (selector.shard < shard_count) return Role::kShard;
      return MakeInvalidArgument("shard:{} does not exist; the topology has {} shards with spares",
                                 selector.shard, shard_count);
    case Selector::Base::kAlias:
      if (aliases.contains(selector.alias)) return aliases.at(selector.alias);
      return MakeInvalidArgument("no earlier event defines the alias '{:.64}'", selector.alias);
    case Selector::Base::kHosts:
      return Role::kHost;
    case Selector::Base::kRouter:
      if (selector.router < topology.router_count) return Role::kRouter;
      return MakeInvalidArgument("router:{} does not exist; the topology has {} routers",
                                 selector.router, topology.router_count);
    case Selector::Base::kFabric:
      return Role::kRouter;
    case Selector::Base::kControlPlane:
      return Role::kControlPlane;
    default:
      return Role::kShard;
  }
}

// Returns the role of the nodes that `selector` names.
absl::StatusOr<Role> ValidateSelector(const Selector& selector, std::optional<Role> required_role,
                                      const Topology& topology, const AliasRoles& aliases) {
  ASSIGN_OR_RETURN(const Role role, GetBaseRole(selector, topology, aliases));
  if (!selector.relations.empty() && role != Role::kShard) {
    return MakeInvalidArgument("buddy_of, announcer_of and machine_of apply only to shards");
  }
  if (required_role.value_or(role) != role) {
    return MakeInvalidArgument("the action applies only to {}",
                               required_role == Role::kHost ? "hosts" : "shards");
  }
  return role;
}

std::optional<Role> GetRequiredRole(Action action) {
  switch (action) {
    case Action::kLimitCpu:
    case Action::kCloseFlows:
    case Action::kAddShard:
    case Action::kDrain:
    case Action::kStopWhenDrained:
      return Role::kShard;
    case Action::kDelayMap:
    case Action::kRestartHosts:
      return Role::kHost;
    default:
      return std::nullopt;
  }
}

absl::Status ValidateEvent(const WorkloadEvent& event, const Workload& workload,
                           AliasRoles& aliases) {
  if (event.at + event.jitter > workload.phases.measure) {
    return MakeInvalidArgument("at_s + jitter_s exceeds phases.measure_s");
  }
  if (event.action == Action::kThrottle &&
      (event.throttle_period < 1ms || event.throttle_run > event.throttle_period)) {
    return MakeInvalidArgument("period_ms must be at least 1 and at least run_ms");
  }
  std::vector<Role> roles;
  for (const Selector& selector : event.GetSelectors()) {
    ASSIGN_OR_RETURN(roles.emplace_back(), ValidateSelector(selector, GetRequiredRole(event.action),
                                                            workload.topology, aliases));
  }
  if (!event.alias.empty()) {
    if (roles.empty()) return MakeInvalidArgument("alias needs an action with a target");
    aliases[event.alias] = roles.front();
  }
  return absl::OkStatus();
}

}  // namespace

WorkloadEvent ReadEvent(const TableReader& table, const Workload& workload) {
  WorkloadEvent event{.file_index = workload.events.size()};
  table.CheckCondition(table.HasKey("action"), "action", "the key is required");
  table.ReadChoice("action", event.action, kActionNames);
  table.ReadDuration(table.Require("at_s"), event.at);
  table.ReadDuration("jitter_s", event.jitter);
  event.duration = GetDefaultDuration(event.action);
  table.ReadDuration("duration_s", event.duration);
  table.ReadValue("alias", event.alias);
  table.ReadValue("benign", event.is_benign);
  table.ReadChoice("tier", event.tier, kTierNames);
  ReadActionFields(table, workload, event);
  return event;
}

absl::Status ValidateEvents(const Workload& workload) {
  std::multimap<Micros, const WorkloadEvent*> events_by_time;
  for (const WorkloadEvent& event : workload.events) events_by_time.emplace(event.at, &event);
  AliasRoles aliases;
  for (const auto& [time, event] : events_by_time) {
    if (const absl::Status status = ValidateEvent(*event, workload, aliases); !status.ok()) {
      return MakeInvalidArgument("events[{}] ({}): {}", event->file_index,
                                 kActionNames[ToNumber(event->action)],
                                 static_cast<std::string>(status.message()));
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::load
