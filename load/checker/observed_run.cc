#include "load/checker/observed_run.h"

#include <fmt/core.h>

#include <algorithm>

namespace shardnat::load {
namespace {

constexpr Micros kFaultWindowTail = 15s;
constexpr Micros kBenignWindowTail = 1s;

bool IsFault(const WorkloadEvent& event, const EventRecord& record) {
  // A host's data path carries its packets while the agent is dead or paused.
  if (record.target.role == Role::kHost && !event.IsOnLinks()) return false;
  switch (event.action) {
    case Action::kCrash:
    case Action::kPause:
    case Action::kThrottle:
    case Action::kPartition:
    case Action::kDegradeLink:
      return true;
    case Action::kStopWhenDrained:
      return record.has_timed_out;
    case Action::kRollingRestart:
      return record.target.role != Role::kShard;
    default:
      return false;
  }
}

bool HasEnd(const WorkloadEvent& event, const EventRecord& record, Role role) {
  return record.target.role == role || (event.IsOnLinks() && record.destination.role == role);
}

bool CanDropPackets(const WorkloadEvent& event, const EventRecord& record) {
  if (HasEnd(event, record, Role::kControlPlane)) return false;
  if (event.action == Action::kDegradeLink) return event.impairment.loss_fraction > 0;
  const bool is_between_shards = event.IsOnLinks() && record.target.role == Role::kShard &&
                                 record.destination.role == Role::kShard;
  return !is_between_shards;
}

Fault CreateFault(size_t index, const WorkloadEvent& event, const EventRecord& record,
                  Micros clock_error) {
  Fault fault{
      .event_index = index,
      .event = &event,
      .interval = {record.interval.begin - clock_error, record.interval.end + clock_error},
      .is_crash = event.action == Action::kCrash || event.action == Action::kStopWhenDrained,
      .is_on_control_plane = HasEnd(event, record, Role::kControlPlane)};
  const Micros begin = fault.interval.begin;
  if (fault.is_crash) fault.interval.end = begin;
  fault.window = {begin,
                  fault.interval.end + (event.is_benign ? kBenignWindowTail : kFaultWindowTail)};
  if (CanDropPackets(event, record)) {
    // A fault of a link or router also drops the packets in flight, which no gateway can prevent.
    const bool drops_packets_in_flight = event.IsOnLinks() || record.target.role != Role::kShard;
    fault.lossy_interval = {begin - (drops_packets_in_flight ? kTransitMargin : 0s),
                            fault.interval.end + kRecoveryDeadline};
  }
  if (fault.is_on_control_plane) return fault;
  // A link between hosts and a shard is cut at the hosts, so it affects exactly their flows.
  const Role affected_role = HasEnd(event, record, Role::kHost) ? Role::kHost : Role::kShard;
  for (const NodeSet& nodes : {record.target, record.destination}) {
    if (nodes.is_named && nodes.role == affected_role) fault.affected_nodes.push_back(nodes);
  }
  return fault;
}

}  // namespace

bool Fault::Names(Role role, int index) const {
  return std::ranges::any_of(affected_nodes,
                             [&](const NodeSet& nodes) { return nodes.Contains(role, index); });
}

ObservedRun::ObservedRun(const Workload& workload, const RunRecord& record, Tier tier,
                         Micros clock_error, PartGroup& parts)
    : workload_(workload),
      record_(record),
      parts_(parts),
      tier_(tier),
      clock_error_(clock_error),
      routes_(record.routes),
      slices_(workload, record) {
  for (size_t index = 0; index < record.events.size(); ++index) {
    const EventRecord& event = record.events[index];
    if (!event.is_skipped && IsFault(workload.events[index], event)) {
      faults_.push_back(CreateFault(index, workload.events[index], event, clock_error));
    }
  }
}

std::vector<size_t> ObservedRun::FindEvents(Action action) const {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < record_.events.size(); ++index) {
    if (workload_.events[index].action == action && !record_.events[index].is_skipped) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

std::map<int, double> ObservedRun::CountLiveFlowsByOwner(Micros time) const {
  std::map<int, double> counts;
  for (const FlowRecord& flow : record_.flows) {
    if (flow.IsLive(time)) ++counts[GetOwner(flow, time)];
  }
  return parts_.SumCounts(counts);
}

bool ObservedRun::IsAffected(const Fault& fault, const FlowRecord& flow) const {
  return fault.Names(Role::kShard, GetOwner(flow, fault.interval.begin)) ||
         fault.Names(Role::kHost, flow.host);
}

bool ObservedRun::IsSteady(Micros time) const {
  return GetMeasureInterval().Contains(time) &&
         std::none_of(faults_.begin(), faults_.end(), [time](const Fault& fault) {
           const bool is_in_flight_at_start =
               time < fault.window.begin && fault.lossy_interval.Contains(time);
           return fault.window.Contains(time) || is_in_flight_at_start;
         });
}

bool ObservedRun::IsLossy(Micros time) const {
  return std::any_of(faults_.begin(), faults_.end(),
                     [time](const Fault& fault) { return fault.lossy_interval.Contains(time); });
}

bool ObservedRun::IsInFlightAtFault(const FlowRecord& flow, Micros time) const {
  return std::ranges::any_of(faults_, [&](const Fault& fault) {
    const EventRecord& event = record_.events[fault.event_index];
    const Interval interval{fault.interval.begin - kTransitMargin,
                            event.full_effect.begin + clock_error_ + kTransitMargin};
    if (!interval.Contains(time) || !CanDropPackets(*fault.event, event)) return false;
    const auto has_faulty_owner = [&](Ipv4Address home) {
      return fault.Names(Role::kShard, routes_.GetOwner(home, fault.interval.begin));
    };
    return fault.affected_nodes.empty() || IsAffected(fault, flow) ||
           (!flow.IsAdmitted() &&
            std::ranges::any_of(slices_.GetHomes(flow, {time, time + 1us}), has_faulty_owner));
  });
}

bool ObservedRun::IsStranded(const LostPacket& packet) const {
  const FlowRecord& flow = record_.flows[packet.flow];
  const bool is_of_new_session = packet.time - (flow.is_udp ? kTransitMargin : 0s) < flow.admit;
  return packet.sender == Side::kVm &&
         (packet.is_syn || packet.is_first_data || is_of_new_session) &&
         IsInFlightAtFault(flow, packet.time);
}

std::string ObservedRun::DescribeFlow(const FlowRecord& flow) const {
  std::string text =
      fmt::format("{} flow of tenant {}, VM {} port {} on host {} to {}, started at {:.3f} s",
                  flow.is_udp ? "UDP" : "TCP", flow.tenant, flow.vm, flow.inside_port, flow.host,
                  ToString(flow.GetServerEndpoint()), ToSeconds(flow.start));
  for (const Ipv4Address home : slices_.GetHomes(flow, {flow.start, flow.start + 1us})) {
    const int owner = routes_.GetOwner(home, flow.start);
    const auto states = slices_.GetStates(home, owner, {flow.start, flow.start});
    text += fmt::format(", home {} (on shard-{}", ToString(home), owner);
    const bool has_buddy = !states.empty() && states.front().buddy != kNoShard;
    text += has_buddy ? fmt::format(" and shard-{})", states.front().buddy) : ")";
  }
  if (flow.IsAdmitted()) {
    text += fmt::format(", live as {} from {:.3f} s (on shard-{}) to {:.3f} s",
                        ToString(flow.GetPublicEndpoint()), ToSeconds(flow.admit),
                        GetOwner(flow, flow.admit), ToSeconds(flow.end));
  }
  return text;
}

}  // namespace shardnat::load
