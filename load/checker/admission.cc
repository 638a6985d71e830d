#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <limits>

#include "load/checker/eligibility.h"
#include "load/checker/fault_scope.h"
#include "load/checker/loss_causes.h"
#include "load/checker/predicates.h"
#include "load/checker/quantiles.h"
#include "load/checker/slice_admission.h"

namespace shardnat::load {
namespace {

// Admission has not recovered while more eligible flows than this lose their first packet.
constexpr double kMaxRecoveredLossFraction = 0.01;

constexpr std::array<std::pair<Metric, double>, 3> kSteadyQuantiles = {
    {{Metric::kSteadyFirstPacketP50Ms, 0.5},
     {Metric::kSteadyFirstPacketP99Ms, 0.99},
     {Metric::kSteadyFirstPacketP999Ms, 0.999}}};

// Counts of the eligible flows that started in some interval.
struct FlowCounts {
  double total = 0;
  double established = 0;
  double lost_first_packet = 0;

  void AddFlow(const FlowRecord& flow) {
    ++total;
    established += flow.is_established;
    lost_first_packet += flow.has_lost_first_packet;
  }

  FlowCounts& operator+=(const FlowCounts& other) {
    total += other.total;
    established += other.established;
    lost_first_packet += other.lost_first_packet;
    return *this;
  }
};

// A failed connect has an infinite delay.
constexpr uint32_t kInfiniteDelay = UINT32_MAX;

uint32_t GetFirstPacketDelayUs(const FlowRecord& flow) {
  if (flow.has_connect_failed || !flow.IsAdmitted()) return kInfiniteDelay;
  return std::min<int64_t>((flow.admit - flow.start).count(), kInfiniteDelay);
}

double ToDelayMs(uint32_t delay_us) {
  return delay_us == kInfiniteDelay ? std::numeric_limits<double>::infinity()
                                    : ToMilliseconds(Micros(delay_us));
}

// The cause of a failed connect is that of its last lost packet.
void CountUnexcusedFailures(const ObservedRun& run, const LossCauses& causes,
                            const std::vector<FlowIndex>& failed_flows, Verdict& verdict) {
  const RunRecord& record = run.GetRecord();
  absl::flat_hash_map<FlowIndex, Micros> loss_times;
  for (const FlowIndex index : failed_flows) loss_times[index] = record.flows[index].start;
  for (const LostPacket& packet : record.lost_packets) {
    if (const auto entry = loss_times.find(packet.flow); entry != loss_times.end())
      entry->second = std::max(entry->second, packet.time);
  }
  const FaultScope fault_scope(run, failed_flows);
  for (const FlowIndex index : failed_flows) {
    const FlowRecord& flow = record.flows[index];
    const Micros time = loss_times[index];
    const auto describe = [&] { return run.DescribeFlow(flow); };
    if (fault_scope.ExplainsFailure(flow)) {
      verdict.CountCause("excused_connect_failure_count", causes.FindCause(flow, time), describe);
    } else {
      causes.CountViolation(Metric::kUnexcusedConnectFailureCount, flow, time, verdict, describe);
    }
  }
}

void MeasureConnectSuccess(const ObservedRun& run, const std::vector<FlowCounts>& seconds,
                           Verdict& verdict) {
  double minimum = 1;
  for (size_t second = 0; second < seconds.size(); ++second) {
    const Interval interval{second * 1s, (second + 1) * 1s};
    const auto suspends_bound = [interval](const Fault& fault) {
      return (fault.is_on_control_plane || fault.event->tier == Tier::kTarget) &&
             fault.window.Overlaps(interval);
    };
    const FlowCounts& counts = seconds[second];
    if (counts.established >= minimum * counts.total ||
        !run.GetMeasureInterval().Overlaps(interval) ||
        std::any_of(run.GetFaults().begin(), run.GetFaults().end(), suspends_bound)) {
      continue;
    }
    minimum = counts.established / counts.total;
    verdict.examples[Metric::kConnectSuccessFractionPerS] = {
        fmt::format("{} of the {} flows of second {}", counts.established, counts.total, second)};
  }
  verdict.metrics[Metric::kConnectSuccessFractionPerS] = minimum;
}

Micros GetAdmissionRecovery(const ObservedRun& run, const Fault& fault,
                            const std::vector<FlowCounts>& buckets) {
  const Micros origin = std::max<Micros>(fault.interval.end, 0s);
  Micros end = run.GetMeasureInterval().end;
  for (const Fault& other : run.GetFaults()) {
    if (other.interval.begin > fault.interval.begin) end = std::min(end, other.interval.begin);
  }
  Micros recovery_time = origin;
  for (size_t index = GetBucketIndex(origin); index < GetBucketIndex(std::max(end, origin));
       ++index) {
    if (buckets[index].lost_first_packet > kMaxRecoveredLossFraction * buckets[index].total) {
      recovery_time = (index + 1) * kBucketDuration;
    }
  }
  return recovery_time - origin;
}

void MeasurePacketLoss(const ObservedRun& run, const LossCauses& causes, Verdict& verdict) {
  const RunRecord& record = run.GetRecord();
  for (const LostPacket& packet : record.lost_packets) {
    verdict.GetTimelinePoint(packet.time).unadmitted_packet_count +=
        packet.time < record.flows[packet.flow].admit;
    const bool is_stranded = run.IsStranded(packet);
    if (!is_stranded && !packet.was_live) continue;
    const FlowRecord& flow = record.flows[packet.flow];
    const auto describe = [&] {
      return fmt::format("{} packet {}{} at {:.3f} s (on shard-{}): {}",
                         packet.sender == Side::kVm ? "outbound" : "inbound", packet.ordinal,
                         packet.is_syn ? " (SYN)" : "", ToSeconds(packet.time),
                         run.GetOwner(flow, packet.time), run.DescribeFlow(flow));
    };
    const auto count_loss = [&](Metric metric) {
      causes.CountViolation(metric, flow, packet.time, verdict, describe);
    };
    count_loss(is_stranded ? Metric::kStrandedPacketCount : Metric::kLostPacketCount);
    if (is_stranded) continue;
    ++verdict.GetTimelinePoint(packet.time).lost_packet_count;
    if (run.IsSteady(packet.time)) count_loss(Metric::kSteadyPacketLossFraction);
  }
  double sent_count = 0;
  for (size_t index = 0; index < record.buckets.size(); ++index) {
    if (run.IsSteady(index * kBucketDuration + kBucketDuration / 2)) {
      sent_count += record.buckets[index].live_packet_count;
    }
  }
  verdict.metrics[Metric::kSteadyPacketLossFraction] /= std::max(sent_count, 1.0);
}

void MeasureFirstPackets(const ObservedRun& run, const LossCauses& causes,
                         const std::vector<bool>& is_eligible, Verdict& verdict) {
  std::vector<uint32_t> steady_delays;
  std::vector<std::vector<uint32_t>> delays_by_second(verdict.timeline.size());
  FlowIndex index = 0;
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (!is_eligible[index++]) continue;
    delays_by_second[flow.start / 1s].push_back(GetFirstPacketDelayUs(flow));
    verdict.GetTimelinePoint(flow.start).lost_first_packet_count += flow.has_lost_first_packet;
    if (flow.IsAdmitted() && !flow.has_lost_first_packet &&
        run.GetMeasureInterval().Contains(flow.start)) {
      verdict.RaiseMaximum(Metric::kFirstPacketWaitMs, ToMilliseconds(flow.admit - flow.start),
                           [&] { return run.DescribeFlow(flow); });
    }
    const auto describe = [&] { return run.DescribeFlow(flow); };
    if (flow.has_lost_first_packet)
      verdict.CountCause("lost_first_packet_count", causes.FindCause(flow, flow.start), describe);
    const bool is_stranded = flow.has_lost_first_packet && run.IsInFlightAtFault(flow, flow.start);
    if (!run.IsSteady(flow.start) || is_stranded) continue;
    steady_delays.push_back(GetFirstPacketDelayUs(flow));
    if (flow.has_lost_first_packet) {
      causes.CountViolation(Metric::kSteadyFirstPacketLossFraction, flow, flow.start, verdict,
                            describe);
    }
  }
  std::vector<QuantileQuery> queries;
  for (std::vector<uint32_t>& delays : delays_by_second) {
    std::ranges::sort(delays);
    queries.push_back({delays, 0.99});
  }
  std::ranges::sort(steady_delays);
  for (const auto& [metric, quantile] : kSteadyQuantiles)
    queries.push_back({steady_delays, quantile});
  const std::vector<std::optional<uint32_t>> results = SelectQuantiles(run.GetParts(), queries);
  auto result = results.begin();
  for (TimelinePoint& point : verdict.timeline)
    point.first_packet_p99_ms = ToDelayMs(result++->value_or(0));
  const double steady_count = run.GetParts().SumValue(steady_delays.size());
  if (steady_count == 0) return;
  verdict.metrics[Metric::kSteadyFirstPacketLossFraction] /= steady_count;
  for (const auto& [metric, quantile] : kSteadyQuantiles)
    verdict.metrics[metric] = ToDelayMs(result++->value_or(0));
}

}  // namespace

void CheckAdmission(const ObservedRun& run, Verdict& verdict) {
  verdict.InitializeMetrics({Metric::kUnexcusedConnectFailureCount, Metric::kAdmissionRecoveryS,
                             Metric::kFirstPacketWaitMs, Metric::kSteadyFirstPacketLossFraction,
                             Metric::kSteadyPacketLossFraction, Metric::kLostPacketCount,
                             Metric::kStrandedPacketCount});
  const std::vector<bool> is_eligible = FindEligibleFlows(run);
  std::vector<FlowCounts> seconds(verdict.timeline.size());
  std::vector<FlowCounts> buckets(GetBucketIndex(run.GetWorkload().phases.GetEnd()) + 1);
  std::vector<FlowIndex> failed_flows;
  for (FlowIndex index = 0; index < is_eligible.size(); ++index) {
    if (!is_eligible[index]) continue;
    const FlowRecord& flow = run.GetRecord().flows[index];
    seconds[flow.start / 1s].AddFlow(flow);
    buckets[GetBucketIndex(flow.start)].AddFlow(flow);
    if (flow.has_connect_failed) failed_flows.push_back(index);
  }
  run.GetParts().SumRows(seconds);
  run.GetParts().SumRows(buckets);
  const LossCauses causes(run);
  CountUnexcusedFailures(run, causes, failed_flows, verdict);
  MeasureConnectSuccess(run, seconds, verdict);
  for (const Fault& fault : run.GetFaults()) {
    EventOutcome& outcome = verdict.events[fault.event_index];
    outcome.slices = MeasureSliceAdmission(run, fault, is_eligible);
    outcome.admission_recovery_s = ToSeconds(GetAdmissionRecovery(run, fault, buckets));
    verdict.RaiseMaximum(Metric::kAdmissionRecoveryS, *outcome.admission_recovery_s,
                         [&] { return outcome.description; });
  }
  MeasurePacketLoss(run, causes, verdict);
  MeasureFirstPackets(run, causes, is_eligible, verdict);
}

}  // namespace shardnat::load
