#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

// Each shard's last sample in this final part of the run counts.
constexpr Micros kFinalSampleSpan = 500ms;
// For a host's scan, its notice and the commit, or for a shard's scan of idle sessions.
constexpr Micros kRemovalMargin = 2s;
// A lost replica may have translated packets for this long, so idle timeouts restart after it.
constexpr Micros kConfirmationTimeout = 10s;

// Whether the fault's shard never returns its lease.
bool IsPermanentShardFault(const Fault& fault) {
  return !fault.event->duration && fault.event->action != Action::kStopWhenDrained &&
         std::ranges::count(fault.affected_nodes, Role::kShard, &NodeSet::role) > 0;
}

// The time by which a correct gateway has removed the session of `flow`, if there is one.
Micros GetRemovalDeadline(const ObservedRun& run, const FlowRecord& flow) {
  const Timeouts& timeouts = run.GetWorkload().timeouts;
  const auto restarts_timeout = [&](const Fault& fault) {
    return fault.window.Overlaps({flow.start, flow.end});
  };
  // The first packet of a flow that no server saw may have been lost after its commit.
  const bool may_expire_late =
      !flow.IsAdmitted() || flow.has_lost_closing_packet ||
      (!flow.is_closed && std::ranges::any_of(run.GetFaults(), restarts_timeout));
  Micros deadline = flow.end + (flow.is_closed ? timeouts.tcp_closed_linger : 0s) +
                    (may_expire_late ? flow.GetIdleTimeout(timeouts) : 0s);
  for (const Fault& fault : run.GetFaults()) {
    if (flow.is_closed || !IsPermanentShardFault(fault) || !restarts_timeout(fault)) continue;
    deadline = std::max(
        deadline, fault.interval.begin + kConfirmationTimeout + flow.GetIdleTimeout(timeouts));
  }
  return deadline + kRemovalMargin;
}

// Without the sessions that a running cluster had before the run, or that a lease still retains.
double CountFinalSessions(const ObservedRun& run, Interval span) {
  const RunRecord& record = run.GetRecord();
  const bool may_retain = std::ranges::any_of(run.GetFaults(), IsPermanentShardFault);
  std::map<int, double> counts;
  std::map<int, double> initial_counts;
  for (const ShardSample& sample : record.shard_samples) {
    if (sample.time < 0s) initial_counts.try_emplace(sample.shard, sample.session_count);
    if (!span.Contains(sample.time)) continue;
    counts[sample.shard] = sample.session_count - (may_retain ? sample.retained_count : 0);
  }
  double total = 0;
  for (const auto& [shard, count] : counts) total += count;
  for (const auto& [shard, count] : initial_counts) total -= count;
  return total;
}

}  // namespace

void CheckLeftoverSessions(const ObservedRun& run, Verdict& verdict) {
  const Micros end = run.GetWorkload().phases.GetEnd();
  const Interval span{end - kFinalSampleSpan, end};
  const double session_count = CountFinalSessions(run, span);
  const double flow_count = run.GetParts().SumValue(
      std::ranges::count_if(run.GetRecord().flows, [&](const FlowRecord& flow) {
        return GetRemovalDeadline(run, flow) > span.begin - run.GetClockError();
      }));
  verdict.InitializeMetrics({Metric::kLeftoverSessionCount});
  verdict.RaiseMaximum(Metric::kLeftoverSessionCount, session_count - flow_count, [&] {
    return fmt::format("at the end the owners held {} sessions, but only {} flows may have one",
                       session_count, flow_count);
  });
}

}  // namespace shardnat::load
