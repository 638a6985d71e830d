#include <algorithm>
#include <map>
#include <numeric>

#include "base/ids.h"
#include "load/checker/occupancy.h"
#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

constexpr Micros kMinDefaultCostWindow = 5s;
constexpr double kBytesPerMegabit = 125'000;
constexpr double kBytesPerMib = 1 << 20;

// By default, the measure phase up to the first event. The result is in whole seconds.
Interval GetCostWindow(const Workload& workload) {
  Interval window = workload.cost_window.value_or(Interval{0s, workload.phases.measure});
  if (!workload.cost_window && !workload.events.empty() &&
      workload.events.front().at >= kMinDefaultCostWindow) {
    window.end = workload.events.front().at;
  }
  const Micros origin = workload.phases.GetMeasureInterval().begin;
  return {std::chrono::floor<std::chrono::seconds>(origin + window.begin),
          std::chrono::floor<std::chrono::seconds>(origin + window.end)};
}

double GetOverlapFraction(Interval interval, Interval window) {
  const Micros overlap =
      std::min(interval.end, window.end) - std::max(interval.begin, window.begin);
  return std::max(0.0, static_cast<double>(overlap.count()) / window.GetDuration().count());
}

void MeasureFlows(const ObservedRun& run, Interval window, Verdict& verdict) {
  const Workload& workload = run.GetWorkload();
  double new_count = 0;
  double mean_live_count = 0;
  double prefill_count = 0;
  double mean_tcp_port_count = 0;
  double mean_udp_port_count = 0;
  Occupancy live_flows(workload.phases);
  for (const FlowRecord& flow : run.GetRecord().flows) {
    new_count += window.Contains(flow.start);
    prefill_count += flow.is_prefill;
    if (!flow.IsAdmitted()) continue;
    ++verdict.GetTimelinePoint(flow.admit).new_flow_count;
    live_flows.AddInterval({flow.admit, flow.end});
    mean_live_count += GetOverlapFraction({flow.admit, flow.end}, window);
    (flow.is_udp ? mean_udp_port_count : mean_tcp_port_count) +=
        GetOverlapFraction(GetPortHoldInterval(flow, workload.timeouts), window);
  }
  for (double* count :
       {&new_count, &mean_live_count, &prefill_count, &mean_tcp_port_count, &mean_udp_port_count})
    *count = run.GetParts().SumValue(*count);
  live_flows.SumIntervals();
  for (size_t second = 0; second < verdict.timeline.size(); ++second) {
    verdict.timeline[second].live_flow_count = live_flows.GetCount(second * 1s);
  }
  const double port_count =
      static_cast<double>(run.GetRecord().topology.public_address_count) * kPortsPerPublicAddress;
  verdict.metrics[Metric::kNewFlowsPerS] = new_count / ToSeconds(window.GetDuration());
  verdict.metrics[Metric::kSessionCount] = std::round(mean_live_count);
  verdict.metrics[Metric::kPrefillFlowCount] = prefill_count;
  verdict.metrics[Metric::kTcpPortUtilization] = mean_tcp_port_count / port_count;
  verdict.metrics[Metric::kUdpPortUtilization] = mean_udp_port_count / port_count;
}

void MeasurePackets(const RunRecord& record, Interval window, Verdict& verdict) {
  TrafficBucket total;
  for (size_t index = 0; index < record.buckets.size(); ++index) {
    const Micros time = index * kBucketDuration;
    verdict.GetTimelinePoint(time).delivered_packet_count +=
        record.buckets[index].delivered_packet_count;
    if (window.Contains(time)) total += record.buckets[index];
  }
  const double seconds = ToSeconds(window.GetDuration());
  verdict.metrics[Metric::kPacketsPerS] = total.delivered_packet_count / seconds;
  verdict.metrics[Metric::kMegabitsPerS] = total.delivered_byte_count / kBytesPerMegabit / seconds;
}

// Needs the metrics of MeasureFlows() and MeasurePackets().
void MeasureCost(const RunRecord& record, Interval window, Verdict& verdict) {
  ResourceSample total;
  for (size_t second = 0; second < std::min(record.resources.size(), verdict.timeline.size());
       ++second) {
    verdict.timeline[second].shard_resident_mib =
        record.resources[second].shard_resident_bytes / kBytesPerMib;
    if (window.Contains(second * 1s)) total += record.resources[second];
  }
  const auto& cpu_seconds = total.cpu_seconds;
  // The processes of a cluster on other machines are not measured.
  if (cpu_seconds[ToNumber(Role::kShard)] == 0) return;
  const double seconds = ToSeconds(window.GetDuration());
  const double packet_count = verdict.metrics[Metric::kPacketsPerS] * seconds;
  const auto set_ratio = [&](Metric metric, double numerator, double denominator) {
    if (denominator > 0) verdict.metrics[metric] = std::round(numerator / denominator);
  };
  set_ratio(Metric::kPacketsPerShardCpuS, packet_count, cpu_seconds[ToNumber(Role::kShard)]);
  set_ratio(Metric::kPacketsPerRouterCpuS, packet_count, cpu_seconds[ToNumber(Role::kRouter)]);
  set_ratio(Metric::kPacketsPerHostCpuS, packet_count, cpu_seconds[ToNumber(Role::kHost)]);
  set_ratio(Metric::kPacketsPerTotalCpuS, packet_count,
            std::accumulate(cpu_seconds.begin(), cpu_seconds.end(), 0.0));
  set_ratio(Metric::kShardMemoryBytesPerSession, total.shard_resident_bytes / seconds,
            verdict.metrics[Metric::kSessionCount]);
}

void MeasureStealTime(const ObservedRun& run, Verdict& verdict) {
  const std::vector<ResourceSample>& samples = run.GetRecord().resources;
  double& maximum = verdict.metrics[Metric::kStealCpuCount];
  for (size_t second = 0; second < std::min(samples.size(), verdict.timeline.size()); ++second) {
    const double steal_seconds = samples[second].steal_seconds;
    verdict.timeline[second].steal_cpu_count = steal_seconds;
    if (run.GetMeasureInterval().Contains(second * 1s)) maximum = std::max(maximum, steal_seconds);
  }
}

void MeasureImbalance(const ObservedRun& run, Micros time, Verdict& verdict) {
  const std::map<int, double> counts = run.CountLiveFlowsByOwner(time);
  double total = 0;
  double maximum = 0;
  for (const auto& [shard, count] : counts) {
    total += count;
    maximum = std::max(maximum, count);
  }
  const size_t shard_count = std::max(counts.size(), run.GetRecord().topology.shards.size());
  if (total > 0) verdict.metrics[Metric::kShardSessionImbalance] = maximum * shard_count / total;
}

}  // namespace

void MeasureLoad(const ObservedRun& run, Verdict& verdict) {
  const Interval window = GetCostWindow(run.GetWorkload());
  MeasureFlows(run, window, verdict);
  MeasurePackets(run.GetRecord(), window, verdict);
  MeasureCost(run.GetRecord(), window, verdict);
  MeasureStealTime(run, verdict);
  MeasureImbalance(run, (window.begin + window.end) / 2, verdict);
}

}  // namespace shardnat::load
