#include "load/checker/cap_history.h"

#include <algorithm>

namespace shardnat::load {

CapHistory::CapHistory(const ObservedRun& run, size_t group_index) {
  const Workload& workload = run.GetWorkload();
  const int64_t initial_cap =
      workload.tenant_groups[group_index].session_cap.value_or(kMaxSessionCap);
  std::vector<Period> changes;  // Each with the interval in which the command ran.
  for (const size_t index : run.FindEvents(Action::kSetSessionCap)) {
    const WorkloadEvent& event = workload.events[index];
    const EventRecord& record = run.GetRecord().events[index];
    if (event.tenant_group != group_index) continue;
    changes.push_back({{record.interval.begin, record.full_effect.begin}, event.session_cap});
    if (event.duration)
      changes.push_back({{record.full_effect.end, record.interval.end}, initial_cap});
  }
  std::sort(changes.begin(), changes.end(), [](const Period& left, const Period& right) {
    return left.interval.begin < right.interval.begin;
  });
  periods_.push_back({{-kNoTime, kNoTime}, initial_cap});
  for (const Period& change : changes) {
    periods_.back().interval.end =
        change.interval.end + workload.topology.map_propagation + run.GetClockError();
    periods_.push_back({{change.interval.begin - run.GetClockError(), kNoTime}, change.cap});
  }
}

CapRange CapHistory::GetCap(Micros time) const {
  CapRange range{kMaxSessionCap, 0};
  for (const Period& period : periods_) {
    if (period.interval.Contains(time)) {
      range = {std::min(range.minimum, period.cap), std::max(range.maximum, period.cap)};
    }
  }
  return range;
}

int64_t CapHistory::GetLowestCap() const {
  int64_t lowest_cap = kMaxSessionCap;
  for (const Period& period : periods_) lowest_cap = std::min(lowest_cap, period.cap);
  return lowest_cap;
}

std::vector<Micros> CapHistory::GetChangeTimes() const {
  std::vector<Micros> times;
  for (size_t index = 1; index < periods_.size(); ++index) {
    times.push_back(periods_[index].interval.begin);
    times.push_back(periods_[index - 1].interval.end);
  }
  return times;
}

std::vector<CappedTenant> FindCappedTenants(const ObservedRun& run) {
  // Tenants are numbered in the order of their groups. The last one, that of the probes, has no
  // cap.
  std::vector<CappedTenant> tenants;
  const std::vector<TenantGroup>& groups = run.GetWorkload().tenant_groups;
  for (size_t group = 0; group < groups.size(); ++group) {
    tenants.insert(tenants.end(), groups[group].tenant_count, {CapHistory(run, group)});
  }
  PartGroup& parts = run.GetParts();
  std::vector<double> flow_counts(tenants.size());
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (flow.tenant < tenants.size()) ++flow_counts[flow.tenant];
  }
  parts.SumRows(flow_counts);
  std::vector<std::vector<TenantFlow>> shares(parts.GetCount());
  FlowIndex index = 0;
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (flow.tenant < tenants.size() &&
        flow_counts[flow.tenant] > kCapExcuseFraction * tenants[flow.tenant].caps.GetLowestCap()) {
      shares[flow.tenant % shares.size()].push_back(
          {flow, static_cast<uint32_t>(parts.GetIndex()), index});
    }
    ++index;
  }
  for (const TenantFlow& flow : parts.ExchangeRows(std::move(shares)))
    tenants.at(flow.record.tenant).flows.push_back(flow);
  std::erase_if(tenants, [](const CappedTenant& tenant) { return tenant.flows.empty(); });
  return tenants;
}

}  // namespace shardnat::load
