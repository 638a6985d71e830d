#include "load/checker/fault_scope.h"

#include <algorithm>

namespace shardnat::load {
namespace {

constexpr Micros kLastSynDelay = 7s;
// From an operator's command until every shard has the new placement map.
constexpr Micros kMapMargin = 1s;
constexpr int kReplicaCount = 2;

bool NamesShards(const Fault& fault) {
  return !fault.affected_nodes.empty() && fault.affected_nodes.front().role == Role::kShard;
}

bool ExcusesRefusals(const Fault& fault, Interval interval) {
  return !fault.event->is_benign && fault.window.Overlaps(interval);
}

}  // namespace

FaultScope::FaultScope(const ObservedRun& run, std::span<const FlowIndex> failed_flows)
    : run_(run) {
  const RunRecord& record = run.GetRecord();
  const Micros propagation = run.GetWorkload().topology.map_propagation + kMapMargin;
  for (const Action action : {Action::kAddShard, Action::kDrain}) {
    for (const size_t index : run.FindEvents(action)) {
      const Interval interval = record.events[index].interval;
      placement_changes_.push_back(
          {interval.begin - run.GetClockError(), interval.end + propagation});
    }
  }
  for (const FlowIndex index : failed_flows) {
    pairs_.try_emplace({record.flows[index].vm, record.flows[index].server_address});
  }
  for (const FlowRecord& flow : record.flows) {
    const auto pair = pairs_.find({flow.vm, flow.server_address});
    if (pair == pairs_.end() || !flow.IsAdmitted()) continue;
    pair->second.public_addresses.insert(flow.public_address);
    if (const std::optional<int> map_index = FindMapIndex({flow.start, flow.admit + 1us})) {
      pair->second.map_indexes.insert(*map_index);
    }
  }
}

bool FaultScope::ExplainsFailure(const FlowRecord& flow) const {
  const Interval transmissions{flow.start, std::min(flow.end, flow.start + kLastSynDelay) + 1us};
  return std::ranges::any_of(run_.GetFaults(), [&](const Fault& fault) {
    // No new flow waits for the control plane.
    if (!ExcusesRefusals(fault, transmissions) || fault.is_on_control_plane) return false;
    // A fault of routers, or of all shards, is on the path of any flow.
    if (fault.affected_nodes.empty()) return true;
    if (!NamesShards(fault)) return run_.IsAffected(fault, flow);
    return MayAffectSlice(fault, flow, transmissions) || MayLackBuddies(transmissions);
  });
}

std::optional<int> FaultScope::FindMapIndex(Interval interval) const {
  int change_count = 0;
  for (const Interval change : placement_changes_) {
    if (change.Overlaps(interval)) return std::nullopt;
    change_count += change.end <= interval.begin;
  }
  return change_count;
}

bool FaultScope::MayAffectSlice(const Fault& fault, const FlowRecord& flow,
                                Interval transmissions) const {
  const PairHistory& pair = pairs_.at({flow.vm, flow.server_address});
  const std::optional<int> map_index = FindMapIndex(transmissions);
  if (!map_index || !pair.map_indexes.contains(*map_index)) return true;
  for (const Ipv4Address address : pair.public_addresses) {
    for (const int owner : run_.GetRoutes().GetOwners(address, fault.interval)) {
      const auto contains_owner = [owner](const NodeSet& nodes) {
        return nodes.Contains(Role::kShard, owner);
      };
      if (std::ranges::any_of(fault.affected_nodes, contains_owner)) return true;
    }
  }
  return false;
}

bool FaultScope::MayLackBuddies(Interval interval) const {
  const RunRecord& record = run_.GetRecord();
  std::set<int> shards(record.topology.shards.begin(), record.topology.shards.end());
  for (const size_t index : run_.FindEvents(Action::kAddShard)) {
    const EventRecord& event = record.events[index];
    if (event.interval.end > interval.begin) continue;
    shards.insert(event.target.indexes.begin(), event.target.indexes.end());
  }
  for (const Fault& fault : run_.GetFaults()) {
    // A crashed shard can be absent for longer than the fault's window.
    const bool is_active =
        ExcusesRefusals(fault, interval) ||
        (fault.is_crash && record.events[fault.event_index].interval.Overlaps(interval));
    if (!is_active) continue;
    // A change of buddy is a write to etcd.
    if (fault.is_on_control_plane) return true;
    if (!NamesShards(fault)) continue;
    for (const NodeSet& nodes : fault.affected_nodes) {
      for (const int shard : nodes.indexes) shards.erase(shard);
    }
  }
  return shards.size() < kReplicaCount;
}

}  // namespace shardnat::load
