#include "load/command/sizing.h"

#include <algorithm>
#include <cmath>

#include "load/record/run_record.h"

namespace shardnat::load {
namespace {

// The packet rates that one thread carries with headroom. See journal/load-rig.md.
constexpr double kPacketsPerGenerator = 25'000;
constexpr double kPacketsPerShardWorker = 150'000;

double CountExchangePackets(const FlowClass& flow_class) {
  const int request_count = flow_class.request.packet_count;
  const int response_count = flow_class.response.packet_count;
  const int ack_count = ((response_count > 0 ? response_count : request_count) + 1) / 2;
  return request_count + response_count + (flow_class.is_udp ? 0 : ack_count);
}

// For flows that arrive at `arrival_rate` for `seconds`.
double EstimateClassRate(const FlowClass& flow_class, double arrival_rate, double seconds) {
  constexpr double kHandshakeAndClosePacketCount = 7;
  double exchange_count = 1;
  if (flow_class.exchange_interval > 0s) {
    exchange_count += std::min(seconds, flow_class.lifetime_s.GetMean()) /
                      ToSeconds(flow_class.exchange_interval);
  }
  return arrival_rate * (exchange_count * CountExchangePackets(flow_class) +
                         (flow_class.is_udp ? 0 : kHandshakeAndClosePacketCount));
}

}  // namespace

double EstimatePacketsPerSecond(const Workload& workload) {
  const double run_seconds = ToSeconds(workload.phases.GetEnd());
  double steady_rate = workload.probes.flow_count / ToSeconds(workload.probes.interval);
  double prefill_rate = 0;
  for (const FlowClass& flow_class : workload.flow_classes) {
    const double lifetime = flow_class.lifetime_s.GetMean();
    const double rate = flow_class.arrival_rate_per_s;
    steady_rate +=
        EstimateClassRate(flow_class, rate, flow_class.is_prefilled ? lifetime : run_seconds);
    if (flow_class.is_prefilled) {
      prefill_rate +=
          EstimateClassRate(flow_class, rate * lifetime / ToSeconds(workload.phases.prefill), 0);
    }
  }
  double burst_rate = 0;
  for (const WorkloadEvent& event : workload.events) {
    if (event.action != Action::kOpenFlows && event.action != Action::kScaleArrivals) continue;
    const FlowClass& flow_class = workload.flow_classes[event.flow_class];
    const double seconds = std::max(1.0, ToSeconds(workload.GetInterval(event).GetDuration()));
    const double tenant_count = workload.tenant_groups[flow_class.tenant_group].tenant_count;
    const double rate = (event.multiplier - 1) * flow_class.arrival_rate_per_s +
                        tenant_count * event.flows_per_tenant / seconds;
    burst_rate = std::max(burst_rate, EstimateClassRate(flow_class, rate, seconds));
  }
  return std::max(prefill_rate, steady_rate + burst_rate);
}

size_t EstimateHeapBytes(const Workload& workload) {
  // A flow has its state, timers and transmissions until its tuple may be reused.
  constexpr double kBytesPerOpenFlow = 400;
  constexpr double kBytesPerEndedFlow = sizeof(FlowRecord) + 150;  // With its host's CloseHistory.
  constexpr double kOpenSeconds = 40;
  const double run_seconds = ToSeconds(workload.phases.GetEnd());
  double byte_count = 0;
  for (const FlowClass& flow_class : workload.flow_classes) {
    const double open_seconds =
        kOpenSeconds + (flow_class.is_prefilled ? flow_class.lifetime_s.GetMean() : 0);
    byte_count += flow_class.arrival_rate_per_s *
                  (open_seconds * kBytesPerOpenFlow + run_seconds * kBytesPerEndedFlow);
  }
  return static_cast<size_t>(byte_count);
}

ThreadCounts ChooseThreadCounts(const Workload& workload, int cpu_count) {
  const double packet_rate = EstimatePacketsPerSecond(workload);
  // Generators get at most half of the CPUs, and shards a third.
  const auto choose_count = [&](double rate_per_thread, int process_count, double cpu_share) {
    const double count = std::ceil(packet_rate / rate_per_thread / process_count);
    return std::max(1, static_cast<int>(std::min(count, cpu_count * cpu_share / process_count)));
  };
  return {choose_count(kPacketsPerGenerator, 1, 1.0 / 2),
          choose_count(kPacketsPerShardWorker, workload.topology.shard_count, 1.0 / 3)};
}

}  // namespace shardnat::load
