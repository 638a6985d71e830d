#include "load/workload/variant.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

namespace shardnat::load {
namespace {

// The bounds that apply to every workload.
constexpr std::array<Bound, 3> kImplicitBounds = {{
    {.metric = Metric::kTargetEventStallMs, .limit = 3000},
    {.metric = Metric::kUnscriptedExitCount, .limit = 0},
    {.metric = Metric::kFailedOperationCount, .limit = 0},
}};

template <typename Count>
void ScaleCount(Count& count, double factor) {
  count = static_cast<Count>(std::llround(static_cast<double>(count) * factor));
}

ScaleFactors InterpolateFactors(const ScaleFactors& full_size, double scale) {
  const double fraction = (scale - 1) / (full_size.shard - 1);
  return {.shard = scale,
          .host = std::lerp(1.0, full_size.host, fraction),
          .load = std::lerp(1.0, full_size.load, fraction),
          .address = std::lerp(1.0, full_size.address, fraction)};
}

void ScaleEvents(const ScaleFactors& factors, Workload& workload) {
  for (WorkloadEvent& event : workload.events) {
    for (double& rate : event.invalid_packets_per_s) rate *= factors.load;
    if (event.action == Action::kSetSessionCap &&
        workload.tenant_groups[event.tenant_group].scales_session_cap) {
      ScaleCount(event.session_cap, factors.load);
    }
  }
}

void ScaleWorkload(const ScaleFactors& factors, Workload& workload) {
  Topology& topology = workload.topology;
  SetShardCount(static_cast<int>(std::llround(topology.shard_count * factors.shard)), workload);
  ScaleCount(topology.router_count, factors.shard);
  ScaleCount(workload.probes.flow_count, factors.shard);
  ScaleCount(topology.host_count, factors.host);
  ScaleCount(topology.vm_count, factors.load);
  ScaleCount(topology.public_addresses_per_shard, factors.address);
  for (TenantGroup& group : workload.tenant_groups) {
    if (group.scales_tenant_count) ScaleCount(group.tenant_count, factors.load);
    ScaleCount(group.vm_count, factors.load);
    if (group.session_cap && group.scales_session_cap) ScaleCount(*group.session_cap, factors.load);
  }
  for (FlowClass& flow_class : workload.flow_classes) flow_class.arrival_rate_per_s *= factors.load;
  ScaleEvents(factors, workload);
  for (auto& [metric, value] : workload.expected) {
    const bool is_utilization =
        metric == Metric::kTcpPortUtilization || metric == Metric::kUdpPortUtilization;
    if (!is_utilization) value *= factors.load;
  }
  for (Bound& bound : workload.bounds) {
    if (bound.metric == Metric::kConnectSuccessFractionPerS) {
      bound.limit = 1 - (1 - bound.limit) / factors.shard;
    }
  }
}

void ScheduleEvents(const Variant& variant, std::vector<WorkloadEvent>& events) {
  std::erase_if(events, [&](const WorkloadEvent& event) { return event.tier > variant.tier; });
  const RandomStream jitter_streams = RandomStream(variant.seed).DeriveStream("event_jitter");
  for (WorkloadEvent& event : events) {
    const Micros jitter = std::exchange(event.jitter, 0s);
    event.at += Micros(jitter_streams.DeriveStream(event.file_index).DrawBelow(jitter.count()));
  }
  std::stable_sort(events.begin(), events.end(),
                   [](const auto& left, const auto& right) { return left.at < right.at; });
}

std::vector<Bound> SelectBounds(std::vector<Bound> bounds, Tier tier) {
  bounds.insert(bounds.end(), kImplicitBounds.begin(), kImplicitBounds.end());
  std::vector<Bound> selected;
  for (const Bound& bound : bounds) {
    if (bound.tier > tier) continue;
    const auto existing = std::find_if(selected.begin(), selected.end(), [&](const Bound& other) {
      return other.metric == bound.metric && other.is_maximum == bound.is_maximum;
    });
    if (existing == selected.end()) {
      selected.push_back(bound);
    } else if (!bound.IsSatisfiedBy(existing->limit)) {
      *existing = bound;
    }
  }
  return selected;
}

}  // namespace

void SetShardCount(int shard_count, Workload& workload) {
  const int old_count = std::exchange(workload.topology.shard_count, shard_count);
  const auto renumber_spare_shard = [&](Selector& selector) {
    if (selector.shard >= old_count) selector.shard += shard_count - old_count;
  };
  for (WorkloadEvent& event : workload.events) {
    if (event.target) renumber_spare_shard(*event.target);
    if (event.destination) renumber_spare_shard(*event.destination);
    for (Selector& selector : event.prefixes_of) renumber_spare_shard(selector);
  }
}

absl::StatusOr<Workload> ApplyVariant(Workload workload, const Variant& variant) {
  if (!(variant.scale >= 1 && variant.scale <= workload.full_size.shard)) {
    return MakeInvalidArgument("the scale is {}, but must be from 1 to full_size.shard_factor ({})",
                               variant.scale, workload.full_size.shard);
  }
  if (!(variant.load_fraction > 0 && variant.load_fraction <= 1)) {
    return MakeInvalidArgument("the load fraction is {}, but must be above 0 and at most 1",
                               variant.load_fraction);
  }
  if (variant.scale > 1) {
    ScaleWorkload(InterpolateFactors(workload.full_size, variant.scale), workload);
  }
  if (workload.topology.host_count > kMaxHostCount) {
    return MakeInvalidArgument("the scale {} gives more than {} hosts", variant.scale,
                               kMaxHostCount);
  }
  for (FlowClass& flow_class : workload.flow_classes) {
    flow_class.arrival_rate_per_s *= variant.load_fraction;
  }
  ScheduleEvents(variant, workload.events);
  workload.bounds = SelectBounds(std::move(workload.bounds), variant.tier);
  return workload;
}

}  // namespace shardnat::load
