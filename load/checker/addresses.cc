#include <algorithm>

#include "load/checker/predicates.h"
#include "load/workload/dedicated_addresses.h"

namespace shardnat::load {
namespace {

// When the tenants of one group had dedicated addresses.
struct DedicatedPeriod {
  Interval possible;  // From the start of the allocation until the end of the release.
  Interval certain;   // Between the two.
};

std::vector<DedicatedPeriod> ListDedicatedPeriods(const ObservedRun& run, size_t group) {
  const Workload& workload = run.GetWorkload();
  if (workload.tenant_groups[group].is_dedicated) {
    return {{{-kNoTime, kNoTime}, {-kNoTime, kNoTime}}};
  }
  std::vector<DedicatedPeriod> periods;
  const Micros error = run.GetClockError();
  for (const size_t index : run.FindEvents(Action::kAllocateAddresses)) {
    const WorkloadEvent& event = workload.events[index];
    const EventRecord& record = run.GetRecord().events[index];
    if (event.tenant_group != group) continue;
    periods.push_back(
        {{record.interval.begin - error, event.duration ? record.interval.end + error : kNoTime},
         {record.full_effect.begin + error,
          event.duration ? record.full_effect.end - error : kNoTime}});
  }
  return periods;
}

}  // namespace

void CheckAddresses(const ObservedRun& run, Verdict& verdict) {
  const std::optional<Ipv4Prefix> pool = GetDedicatedPool(run.GetWorkload());
  if (!pool) return;
  verdict.InitializeMetrics({Metric::kWrongAddressFlowCount, Metric::kDedicatedFlowCount});
  const std::vector<TenantGroup>& groups = run.GetWorkload().tenant_groups;
  std::vector<std::vector<DedicatedPeriod>> periods;  // By tenant. The last has the probes.
  for (size_t group = 0; group < groups.size(); ++group) {
    periods.insert(periods.end(), groups[group].tenant_count, ListDedicatedPeriods(run, group));
  }
  periods.emplace_back();
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (!flow.IsAdmitted()) continue;
    const auto may_be_dedicated = [&](const DedicatedPeriod& period) {
      return period.possible.begin <= flow.admit && flow.start < period.possible.end;
    };
    const auto must_be_dedicated = [&](const DedicatedPeriod& period) {
      return period.certain.begin <= flow.start && flow.admit < period.certain.end;
    };
    const bool is_dedicated = pool->Contains(flow.public_address);
    if (is_dedicated) ++verdict.metrics[Metric::kDedicatedFlowCount];
    if (is_dedicated ? flow.public_address != GetDedicatedAddress(*pool, flow.tenant) ||
                           std::ranges::none_of(periods.at(flow.tenant), may_be_dedicated)
                     : std::ranges::any_of(periods.at(flow.tenant), must_be_dedicated)) {
      verdict.CountViolation(Metric::kWrongAddressFlowCount,
                             [&] { return run.DescribeFlow(flow); });
    }
  }
}

}  // namespace shardnat::load
