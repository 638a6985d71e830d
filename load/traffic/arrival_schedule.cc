#include "load/traffic/arrival_schedule.h"

#include <algorithm>

namespace shardnat::load {

ArrivalSchedule::ArrivalSchedule(const GeneratorConfig& config)
    : config_(config),
      is_local_host_(config.population.hosts.size()),
      max_multipliers_(config.workload.flow_classes.size(), 1) {
  const Workload& workload = config.workload;
  for (const uint32_t host : config.hosts) is_local_host_[host] = true;
  for (const WorkloadEvent& event : workload.events) {
    if (event.action == Action::kScaleArrivals) scale_events_.push_back(&event);
    if (event.action == Action::kOpenFlows) AddEventSources(event);
  }
  for (const WorkloadEvent* event : scale_events_) {
    const Interval interval = workload.GetInterval(*event);
    double& maximum = max_multipliers_[event->flow_class];
    maximum = std::max({maximum, GetMultiplier(event->flow_class, interval.begin),
                        GetMultiplier(event->flow_class, interval.end)});
  }
  for (size_t index = 0; index < workload.flow_classes.size(); ++index) {
    if (workload.flow_classes[index].is_prefilled) AddPrefillSources(index);
    AddPoissonSources(index);
  }
  for (uint32_t index = 0; index < sources_.size(); ++index) ScheduleSource(index);
}

void ArrivalSchedule::PopArrivals(Micros now, std::vector<FlowArrival>& arrivals) {
  arrivals.clear();
  const double end_s = ToSeconds(std::min(now, config_.workload.phases.GetAuditStart()));
  while (timers_.PopExpiredTimers(now, due_sources_)) {
    for (const uint32_t source_index : due_sources_) {
      Source& source = sources_[source_index];
      RandomStream& random = source.next.random;
      while (source.next_time_s <= end_s && source.remaining_count != 0) {
        FlowArrival arrival = source.next;
        arrival.time = FromSeconds(source.next_time_s);
        arrival.random = RandomStream(random.DrawBits());
        if (source.remaining_count) {
          --*source.remaining_count;
          source.next_time_s += source.mean_interval_s;
          arrivals.push_back(arrival);
          continue;
        }
        // Thins a Poisson process at the class's highest rate to its current rate.
        source.next_time_s += random.DrawExponential(source.mean_interval_s);
        if (random.DrawBernoulli(GetMultiplier(arrival.flow_class, arrival.time) /
                                 max_multipliers_[arrival.flow_class])) {
          arrivals.push_back(arrival);
        }
      }
      ScheduleSource(source_index);
    }
  }
}

void ArrivalSchedule::AddPoissonSources(size_t class_index) {
  const FlowClass& flow_class = config_.workload.flow_classes[class_index];
  const double max_rate = flow_class.arrival_rate_per_s * max_multipliers_[class_index];
  const RandomStream streams =
      RandomStream(config_.seed).DeriveStream("flow_classes").DeriveStream(flow_class.name);
  for (const Tenant& tenant : GetTenants(class_index)) {
    for (uint32_t index = tenant.first_vm; index < tenant.first_vm + tenant.vm_count; ++index) {
      const Vm& vm = config_.population.vms[index];
      if (!is_local_host_[vm.host] || max_rate * vm.group_share == 0) continue;
      Source source{
          .next = {.flow_class = class_index, .vm = index, .random = streams.DeriveStream(index)},
          .mean_interval_s = 1 / (max_rate * vm.group_share)};
      source.next_time_s = ToSeconds(config_.workload.phases.prefill) +
                           source.next.random.DrawExponential(source.mean_interval_s);
      sources_.push_back(source);
    }
  }
}

void ArrivalSchedule::AddUniformSources(FlowArrival arrival, const std::vector<double>& vm_shares,
                                        int64_t flow_count, Interval interval) {
  const RandomStream streams = arrival.random;
  for (const int64_t count : ApportionCount(flow_count, vm_shares)) {
    if (count > 0 && is_local_host_[config_.population.vms[arrival.vm].host]) {
      arrival.random = streams.DeriveStream(arrival.vm);
      const double spacing_s = ToSeconds(interval.GetDuration()) / static_cast<double>(count);
      const double time_s = ToSeconds(interval.begin) + arrival.random.DrawFraction() * spacing_s;
      sources_.push_back({arrival, time_s, spacing_s, count});
    }
    ++arrival.vm;
  }
}

void ArrivalSchedule::AddPrefillSources(size_t class_index) {
  const FlowClass& flow_class = config_.workload.flow_classes[class_index];
  const std::vector<Tenant> tenants = GetTenants(class_index);
  const uint32_t first_vm = tenants.front().first_vm;
  std::vector<double> shares;
  for (uint32_t vm = first_vm; vm < tenants.back().first_vm + tenants.back().vm_count; ++vm) {
    shares.push_back(config_.population.vms[vm].group_share);
  }
  const RandomStream random =
      RandomStream(config_.seed).DeriveStream("prefill").DeriveStream(flow_class.name);
  AddUniformSources(
      {.flow_class = class_index, .vm = first_vm, .is_prefill = true, .random = random}, shares,
      std::llround(flow_class.arrival_rate_per_s * flow_class.lifetime_s.GetMean()),
      {0s, config_.workload.phases.prefill});
}

void ArrivalSchedule::AddEventSources(const WorkloadEvent& event) {
  for (const Tenant& tenant : GetTenants(event.flow_class)) {
    std::vector<double> shares;
    for (uint32_t vm = tenant.first_vm; vm < tenant.first_vm + tenant.vm_count; ++vm) {
      shares.push_back(config_.population.vms[vm].tenant_share);
    }
    const FlowArrival arrival{
        .flow_class = event.flow_class,
        .vm = tenant.first_vm,
        .allows_port_refusal = event.allows_port_refusal,
        .random = RandomStream(config_.seed).DeriveStream("events").DeriveStream(event.file_index)};
    AddUniformSources(arrival, shares, event.flows_per_tenant, config_.workload.GetInterval(event));
  }
}

void ArrivalSchedule::ScheduleSource(uint32_t source_index) {
  const Source& source = sources_[source_index];
  if (source.remaining_count != 0 &&
      source.next_time_s < ToSeconds(config_.workload.phases.GetAuditStart())) {
    timers_.AddTimer(FromSeconds(source.next_time_s), source_index);
  }
}

double ArrivalSchedule::GetMultiplier(size_t class_index, Micros time) const {
  double multiplier = 1;
  for (const WorkloadEvent* event : scale_events_) {
    if (event->flow_class == class_index && config_.workload.GetInterval(*event).Contains(time)) {
      multiplier *= event->multiplier;
    }
  }
  return multiplier;
}

std::vector<Tenant> ArrivalSchedule::GetTenants(size_t class_index) const {
  const size_t group = config_.workload.flow_classes[class_index].tenant_group;
  std::vector<Tenant> tenants = config_.population.tenants;
  std::erase_if(tenants, [&](const Tenant& tenant) { return tenant.group != group; });
  return tenants;
}

}  // namespace shardnat::load
