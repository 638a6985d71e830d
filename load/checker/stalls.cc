#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// Two gaps with loss are one stall unless this much loss-free delivery separates them.
constexpr Micros kMinRecoveryTime = 100ms;
constexpr Micros kSimultaneousEventSpan = 1s;

std::vector<ProbeGap> MergeGaps(const RunRecord& record) {
  std::vector<ProbeGap> gaps(record.probe_gaps.begin(), record.probe_gaps.end());
  std::sort(gaps.begin(), gaps.end(), [](const ProbeGap& left, const ProbeGap& right) {
    return std::tie(left.flow, left.has_loss, left.interval.begin) <
           std::tie(right.flow, right.has_loss, right.interval.begin);
  });
  std::vector<ProbeGap> merged;
  for (const ProbeGap& gap : gaps) {
    if (!merged.empty() && merged.back().flow == gap.flow && merged.back().has_loss &&
        gap.interval.begin - merged.back().interval.end < kMinRecoveryTime) {
      merged.back().interval.end = std::max(merged.back().interval.end, gap.interval.end);
    } else {
      merged.push_back(gap);
    }
  }
  return merged;
}

// Fault windows overlap, and the report shows a stall only beside the most recent fault.
bool IsSuperseded(const ObservedRun& run, const Fault& fault, Interval gap) {
  const Interval later_times{fault.interval.begin + kSimultaneousEventSpan, gap.end};
  return gap.begin >= later_times.begin &&
         std::any_of(run.GetFaults().begin(), run.GetFaults().end(), [&](const Fault& other) {
           return later_times.Contains(other.interval.begin);
         });
}

void ScoreGap(const ObservedRun& run, const ProbeGap& gap, Verdict& verdict) {
  const FlowRecord& flow = run.GetRecord().flows[gap.flow];
  const double stall_ms =
      ToMilliseconds(gap.interval.GetDuration() - run.GetWorkload().probes.interval);
  double& timeline_stall_ms = verdict.GetTimelinePoint(gap.interval.end).stall_ms;
  timeline_stall_ms = std::max(timeline_stall_ms, stall_ms);
  if (gap.interval.end < run.GetMeasureInterval().begin) return;

  bool is_affected = false;
  bool is_affected_by_target_event = false;
  for (const Fault& fault : run.GetFaults()) {
    if (!fault.window.Overlaps(gap.interval) || !run.IsAffected(fault, flow)) continue;
    is_affected = true;
    is_affected_by_target_event |= fault.event->tier == Tier::kTarget;
    if (IsSuperseded(run, fault, gap.interval)) continue;
    std::optional<double>& event_stall_ms = verdict.events[fault.event_index].affected_stall_ms;
    event_stall_ms = std::max(event_stall_ms.value_or(0), stall_ms);
  }
  const auto describe = [&] {
    return fmt::format("{} gap {} loss from {:.3f} s (on shard-{}) to {:.3f} s: {}",
                       flow.is_inbound_probe ? "inbound" : "outbound",
                       gap.has_loss ? "with" : "without", ToSeconds(gap.interval.begin),
                       run.GetOwner(flow, gap.interval.begin), ToSeconds(gap.interval.end),
                       run.DescribeFlow(flow));
  };
  Metric metric = flow.is_inbound_probe ? Metric::kInboundStallMs : Metric::kOutboundStallMs;
  if (is_affected_by_target_event) metric = Metric::kTargetEventStallMs;
  verdict.RaiseMaximum(metric, stall_ms, describe);
  if (!is_affected) verdict.RaiseMaximum(Metric::kUnaffectedStallMs, stall_ms, describe);
}

// Returns the time from `fault` until every shard that answers reports only protected slices.
Micros GetRedundancyRecovery(const ObservedRun& run, const Fault& fault) {
  const RunRecord& record = run.GetRecord();
  Interval interval{fault.interval.begin,
                    std::min(fault.window.end, record.events[fault.event_index].full_effect.end)};
  for (const EventRecord& event : record.events) {
    if (!event.is_skipped && event.interval.begin > interval.begin + kSimultaneousEventSpan) {
      interval.end = std::min(interval.end, event.interval.begin);
    }
  }
  // A slice can lose and regain its protection between the takeover and the next sample.
  const std::vector<RouteRecord> route_changes = run.GetRoutes().GetChanges(interval);
  Micros recovery_time =
      route_changes.empty() ? interval.begin : route_changes.front().time + kSampleInterval;
  const EventRecord& fault_event = record.events[fault.event_index];
  const bool stops_all_shards = !fault_event.target.is_named;
  // A shard can still answer while the others are being stopped.
  const Micros first_time = stops_all_shards ? fault_event.full_effect.end : interval.begin;
  std::map<int, bool> last_states;
  for (const ShardSample& sample : record.shard_samples) {
    if (sample.time < first_time) continue;
    bool& was_unprotected = last_states.try_emplace(sample.shard, stops_all_shards).first->second;
    // The end of the fault protects no slice.
    if (!interval.Contains(sample.time) && !was_unprotected) continue;
    const bool is_unprotected = sample.unprotected_slice_count > 0;
    if (std::exchange(was_unprotected, is_unprotected) || is_unprotected) {
      recovery_time = std::max(recovery_time, sample.time);
    }
  }
  return recovery_time - interval.begin;
}

void ScoreMedianStall(const ObservedRun& run, Verdict& verdict) {
  std::vector<double> stalls_ms;
  for (const Fault& fault : run.GetFaults()) {
    if (fault.affected_nodes.empty()) continue;
    stalls_ms.push_back(verdict.events[fault.event_index].affected_stall_ms.value_or(0));
  }
  if (stalls_ms.empty() || run.GetWorkload().probes.flow_count == 0) return;
  std::ranges::sort(stalls_ms);
  verdict.metrics[Metric::kMedianFaultStallMs] = stalls_ms[stalls_ms.size() / 2];
}

}  // namespace

void CheckStalls(const ObservedRun& run, Verdict& verdict) {
  if (run.GetWorkload().probes.flow_count > 0) {
    verdict.InitializeMetrics(
        {Metric::kInboundStallMs, Metric::kOutboundStallMs, Metric::kUnaffectedStallMs});
  }
  for (const ProbeGap& gap : MergeGaps(run.GetRecord())) ScoreGap(run, gap, verdict);
  for (const Fault& fault : run.GetFaults()) {
    std::optional<double>& stall_ms = verdict.events[fault.event_index].affected_stall_ms;
    stall_ms = run.GetParts().FindMaximum(stall_ms);
  }
  ScoreMedianStall(run, verdict);
  for (const Fault& fault : run.GetFaults()) {
    const bool stops_process = fault.is_crash || fault.event->action == Action::kPause;
    if (!stops_process || run.GetRecord().events[fault.event_index].target.role != Role::kShard) {
      continue;
    }
    EventOutcome& outcome = verdict.events[fault.event_index];
    outcome.redundancy_recovery_s = ToSeconds(GetRedundancyRecovery(run, fault));
    verdict.RaiseMaximum(Metric::kRedundancyRecoveryS, *outcome.redundancy_recovery_s,
                         [&] { return outcome.description; });
  }
}

}  // namespace shardnat::load
