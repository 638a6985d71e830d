#include "load/checker/eligibility.h"

#include <map>
#include <set>

#include "load/checker/cap_history.h"
#include "load/checker/occupancy.h"

namespace shardnat::load {
namespace {

constexpr Micros kReleaseMargin = 1s;

// The longest time for which a correct gateway may count `flow` against its tenant.
Interval GetChargeInterval(const ObservedRun& run, const FlowRecord& flow) {
  if (!flow.IsAdmitted()) return {flow.start, flow.end + 1us};
  const Timeouts& timeouts = run.GetWorkload().timeouts;
  Interval interval{flow.start, flow.end + timeouts.tcp_closed_linger + timeouts.port_reuse_delay +
                                    kReleaseMargin};
  const auto fails_owner = [&](const Fault& fault) {
    return interval.Contains(fault.interval.begin) && run.IsAffected(fault, flow);
  };
  if (flow.has_lost_closing_packet ||
      std::any_of(run.GetFaults().begin(), run.GetFaults().end(), fails_owner)) {
    interval.end += flow.GetIdleTimeout(timeouts);
  }
  return interval;
}

// The times at which the gateway may have refused `flow`: its first packet and its failure.
std::array<Micros, 2> GetRefusalTimes(const FlowRecord& flow) {
  return {flow.start, flow.IsAdmitted() ? flow.start : flow.end};
}

// Adds to `excused_flows`, which has a list for each part.
void ExcuseCapRefusals(const ObservedRun& run, const CappedTenant& tenant,
                       std::vector<std::vector<FlowIndex>>& excused_flows) {
  std::vector<Micros> begin_times;
  std::vector<Micros> end_times;
  for (const TenantFlow& flow : tenant.flows) {
    const Interval interval = GetChargeInterval(run, flow.record);
    begin_times.push_back(interval.begin - run.GetClockError());
    end_times.push_back(interval.end);
  }
  std::sort(begin_times.begin(), begin_times.end());
  std::sort(end_times.begin(), end_times.end());
  const auto count_until = [](const std::vector<Micros>& times, Micros time) {
    return std::upper_bound(times.begin(), times.end(), time) - times.begin();
  };
  for (const TenantFlow& flow : tenant.flows) {
    for (const Micros time : GetRefusalTimes(flow.record)) {
      const int64_t charged_count = count_until(begin_times, time) - count_until(end_times, time);
      if (charged_count > kCapExcuseFraction * tenant.caps.GetCap(time).minimum)
        excused_flows[flow.part_index].push_back(flow.index);
    }
  }
}

// Whether `shard` certainly took new flows throughout `interval`.
bool TakesNewFlows(const ObservedRun& run, int shard, Interval interval) {
  const auto has_event_before = [&](Action action, Micros Interval::*edge, Micros time) {
    return std::ranges::any_of(run.FindEvents(action), [&](size_t index) {
      const EventRecord& event = run.GetRecord().events[index];
      return event.target.Contains(Role::kShard, shard) && event.interval.*edge < time;
    });
  };
  const bool is_member =
      std::ranges::binary_search(run.GetRecord().topology.shards, shard) ||
      has_event_before(Action::kAddShard, &Interval::end, interval.begin - kReleaseMargin);
  return is_member &&
         !has_event_before(Action::kDrain, &Interval::begin, interval.end + run.GetClockError());
}

// Upper bounds on the public ports that `tenants` hold, and a lower bound on the free ones.
class PortUse {
 public:
  PortUse(const ObservedRun& run, const std::set<uint32_t>& tenants) {
    const Phases& phases = run.GetWorkload().phases;
    std::map<Ipv4Prefix, Occupancy> used_ports;
    for (const RouteRecord& route : run.GetRecord().routes) {
      used_ports.try_emplace(route.prefix, phases);
    }
    for (const uint32_t tenant : tenants) held_ports_.try_emplace(tenant, phases);
    for (const FlowRecord& flow : run.GetRecord().flows) {
      const std::optional<Ipv4Prefix> slice = run.GetRoutes().FindPrefix(flow.public_address);
      if (!flow.IsAdmitted() || !slice) continue;
      const Interval interval = GetChargeInterval(run, flow);
      used_ports.at(*slice).AddInterval(interval);
      if (tenants.contains(flow.tenant)) held_ports_.at(flow.tenant).AddInterval(interval);
    }
    for (auto& [tenant, ports] : held_ports_) {
      ports.AddOtherParts(run.GetParts());
      ports.SumIntervals();
    }
    free_counts_.resize(GetBucketIndex(phases.GetEnd()) + 1);
    for (auto& [slice, ports] : used_ports) {
      ports.AddOtherParts(run.GetParts());
      ports.SumIntervals();
      AddFreePorts(run, slice, ports);
    }
  }

  bool HasFairShare(uint32_t tenant, Micros time) const {
    const size_t bucket = std::min(GetBucketIndex(time), free_counts_.size() - 1);
    return held_ports_.at(tenant).GetCount(time) >= kFairShareAlpha * free_counts_[bucket];
  }

 private:
  void AddFreePorts(const ObservedRun& run, Ipv4Prefix slice, const Occupancy& used_ports) {
    const int native_shard = run.GetRoutes().GetOwner(slice.base, -kNoTime);
    const double port_count = static_cast<double>(slice.GetAddressCount()) * kPortsPerPublicAddress;
    for (size_t bucket = 0; bucket < free_counts_.size(); ++bucket) {
      const Micros time = bucket * kBucketDuration;
      if (!TakesNewFlows(run, native_shard, {time, time + kBucketDuration})) continue;
      free_counts_[bucket] += std::max(0.0, port_count - used_ports.GetCount(time));
    }
  }

  std::map<uint32_t, Occupancy> held_ports_;
  std::vector<double> free_counts_;  // One for each kBucketDuration.
};

void ExcusePortRefusals(const ObservedRun& run, std::vector<bool>& is_eligible) {
  const auto& flows = run.GetRecord().flows;
  std::set<uint32_t> tenants;
  for (const FlowRecord& flow : flows) {
    if (flow.allows_port_refusal) tenants.insert(flow.tenant);
  }
  tenants = run.GetParts().UniteSets(tenants);
  if (tenants.empty()) return;
  const PortUse port_use(run, tenants);
  for (FlowIndex index = 0; index < flows.size(); ++index) {
    const FlowRecord& flow = flows[index];
    if (!flow.allows_port_refusal) continue;
    for (const Micros time : GetRefusalTimes(flow)) {
      if (port_use.HasFairShare(flow.tenant, time)) is_eligible[index] = false;
    }
  }
}

}  // namespace

std::vector<bool> FindEligibleFlows(const ObservedRun& run) {
  std::vector<bool> is_eligible;
  std::vector<bool> exceeds_share;  // By tenant, except for that of the probes.
  for (const TenantGroup& group : run.GetWorkload().tenant_groups) {
    exceeds_share.insert(exceeds_share.end(), group.tenant_count, group.exceeds_share);
  }
  for (const FlowRecord& flow : run.GetRecord().flows) {
    is_eligible.push_back(!flow.is_unanswered &&
                          (flow.tenant >= exceeds_share.size() || !exceeds_share[flow.tenant]));
  }
  std::vector<std::vector<FlowIndex>> excused_flows(run.GetParts().GetCount());
  for (const CappedTenant& tenant : FindCappedTenants(run))
    ExcuseCapRefusals(run, tenant, excused_flows);
  for (const FlowIndex index : run.GetParts().ExchangeRows(std::move(excused_flows)))
    is_eligible.at(index) = false;
  ExcusePortRefusals(run, is_eligible);
  return is_eligible;
}

}  // namespace shardnat::load
