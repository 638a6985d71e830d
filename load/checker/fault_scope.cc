#include "load/checker/fault_scope.h"

#include <algorithm>
#include <map>

#include "load/checker/occupancy.h"
#include "load/workload/dedicated_addresses.h"

namespace shardnat::load {
namespace {

constexpr Micros kLastSynDelay = 7s;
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
  for (const FlowIndex index : failed_flows) {
    pairs_.try_emplace({record.flows[index].vm, record.flows[index].server_address});
  }
  const std::optional<Ipv4Prefix> pool = GetDedicatedPool(run.GetWorkload());
  std::set<std::array<uint32_t, 2>> dedicated_addresses;  // Each follows its tenant.
  for (const FlowRecord& flow : record.flows) {
    if (!flow.IsAdmitted()) continue;
    if (pool && pool->Contains(flow.public_address))
      dedicated_addresses.insert({flow.tenant, flow.public_address.value});
    const auto pair = pairs_.find({flow.vm, flow.server_address});
    if (pair != pairs_.end()) pair->second.insert(flow.public_address);
  }
  for (const auto& [tenant, address] : run.GetParts().UniteSets(dedicated_addresses))
    dedicated_addresses_[tenant].insert(Ipv4Address{address});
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

bool FaultScope::MayAffectSlice(const Fault& fault, const FlowRecord& flow,
                                Interval transmissions) const {
  std::set<Ipv4Address> addresses = pairs_.at({flow.vm, flow.server_address});
  for (const Ipv4Address home : run_.GetSlices().GetHomes(flow, transmissions))
    addresses.insert(home);
  if (const auto entry = dedicated_addresses_.find(flow.tenant);
      entry != dedicated_addresses_.end())
    addresses.insert(entry->second.begin(), entry->second.end());
  return std::ranges::any_of(addresses, [&](Ipv4Address address) {
    return std::ranges::any_of(run_.GetRoutes().GetOwners(address, fault.interval),
                               [&](int owner) { return fault.Names(Role::kShard, owner); });
  });
}

bool FaultScope::MayBeReferredToFault(const Fault& fault, const FlowRecord& flow) const {
  // A referral ends only when its target revokes it, so the flow's retries go there too. A target
  // that has stopped has a successor, which admits them.
  if (!fault.event->IsOnLinks() || !GetReferralInterval(fault).Contains(flow.start)) return false;
  const SliceList homes = run_.GetSlices().GetHomes(flow, {flow.start, flow.start + 1us});
  const auto [begin, end] = shortages_.at(fault.event_index).equal_range(flow.tenant);
  return std::any_of(begin, end, [&](const auto& shortage) {
    return std::ranges::count(homes, shortage.second.base) != 0;
  });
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
