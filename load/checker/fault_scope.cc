#include "load/checker/fault_scope.h"

#include <algorithm>
#include <map>

#include "load/checker/occupancy.h"

namespace shardnat::load {
namespace {

constexpr Micros kLastSynDelay = 7s;
// From an operator's command until every shard has the new placement map.
constexpr Micros kMapMargin = 1s;
constexpr int kReplicaCount = 2;
// A slice trusts another one's report of its buddy and free ports for this long.
constexpr Micros kPortReportLifetime = 600ms;
// A first packet that was sent this long before a fault can still await its commit then.
constexpr Micros kReferralDelay = 50ms;
// A closed session and its port's quarantine each end at the next whole second.
constexpr Micros kPortReleaseDelay = 2s;

bool NamesShards(const Fault& fault) {
  return !fault.affected_nodes.empty() && fault.affected_nodes.front().role == Role::kShard;
}

bool ExcusesRefusals(const Fault& fault, Interval interval) {
  return !fault.event->is_benign && fault.window.Overlaps(interval);
}

Interval GetReferralInterval(const Fault& fault) {
  return {fault.interval.begin - kReferralDelay, fault.interval.begin + kPortReportLifetime};
}

// Returns the slices of whose ports each of `tenants`, which all parts must agree on, may have had
// its fair share in `interval`.
std::multimap<uint32_t, Ipv4Prefix> FindShortages(const ObservedRun& run, Interval interval,
                                                  const std::set<uint32_t>& tenants) {
  interval.begin -= kPortReleaseDelay;
  // For each slice, the ports that all tenants hold, and then those of each of `tenants`.
  std::map<Ipv4Prefix, size_t> row_starts;
  for (const RouteRecord& route : run.GetRecord().routes)
    row_starts.try_emplace(route.prefix, row_starts.size() * (1 + tenants.size()));
  absl::flat_hash_map<uint32_t, size_t> columns;
  for (const uint32_t tenant : tenants) columns.try_emplace(tenant, 1 + columns.size());
  std::vector<double> counts(row_starts.size() * (1 + tenants.size()));
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (!flow.IsAdmitted() ||
        !GetPortHoldInterval(flow, run.GetWorkload().timeouts).Overlaps(interval))
      continue;
    const std::optional<Ipv4Prefix> slice = run.GetRoutes().FindPrefix(flow.public_address);
    if (!slice) continue;
    const size_t row_start = row_starts.at(*slice);
    ++counts[row_start];
    if (const auto column = columns.find(flow.tenant); column != columns.end())
      ++counts[row_start + column->second];
  }
  run.GetParts().SumRows(counts);
  std::multimap<uint32_t, Ipv4Prefix> shortages;
  for (const auto& [slice, row_start] : row_starts) {
    const double free_count =
        static_cast<double>(slice.GetAddressCount()) * kPortsPerPublicAddress - counts[row_start];
    for (const auto& [tenant, column] : columns) {
      if (counts[row_start + column] >= kFairShareAlpha * free_count)
        shortages.emplace(tenant, slice);
    }
  }
  return shortages;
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
  for (const Fault& fault : run.GetFaults()) {
    const Interval interval{GetReferralInterval(fault).begin, fault.window.end};
    std::set<uint32_t> tenants;
    for (const FlowIndex index : failed_flows) {
      if (interval.Contains(record.flows[index].start)) tenants.insert(record.flows[index].tenant);
    }
    tenants = run.GetParts().UniteSets(tenants);
    auto& shortages = shortages_[fault.event_index];
    if (!tenants.empty()) shortages = FindShortages(run, GetReferralInterval(fault), tenants);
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
    return MayAffectSlice(fault, flow, transmissions) || MayBeReferredToFault(fault, flow) ||
           MayLackBuddies(transmissions);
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
  // A slice that is short of ports may have referred all of the pair's admitted flows.
  std::set<Ipv4Address> addresses = pair.public_addresses;
  const auto [begin, end] = shortages_.at(fault.event_index).equal_range(flow.tenant);
  for (auto shortage = begin; shortage != end; ++shortage) addresses.insert(shortage->second.base);
  for (const Ipv4Address address : addresses) {
    for (const int owner : run_.GetRoutes().GetOwners(address, fault.interval)) {
      const auto contains_owner = [owner](const NodeSet& nodes) {
        return nodes.Contains(Role::kShard, owner);
      };
      if (std::ranges::any_of(fault.affected_nodes, contains_owner)) return true;
    }
  }
  return false;
}

bool FaultScope::MayBeReferredToFault(const Fault& fault, const FlowRecord& flow) const {
  // A referral ends only when its target revokes it, so the flow's retries go there too. A target
  // that has stopped has a successor, which admits them.
  return fault.event->IsOnLinks() && GetReferralInterval(fault).Contains(flow.start) &&
         shortages_.at(fault.event_index).contains(flow.tenant);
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
