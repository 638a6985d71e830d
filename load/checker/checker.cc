#include "load/checker/checker.h"

#include <fmt/core.h>

#include "base/ids.h"
#include "load/checker/flow_trace.h"
#include "load/checker/predicates.h"
#include "load/checker/verdict_merge.h"

namespace shardnat::load {
namespace {

constexpr size_t kMaxTracedExampleCount = 2'000;

Micros GetRestartTime(const ObservedRun& run, const EventRecord& crash) {
  for (const size_t index : run.FindEvents(Action::kRestart)) {
    const EventRecord& restart = run.GetRecord().events[index];
    if (restart.target == crash.target && crash.interval.Contains(restart.interval.begin)) {
      return restart.interval.end;
    }
  }
  return crash.interval.end;
}

std::vector<EventOutcome> ListEvents(const ObservedRun& run) {
  std::vector<EventOutcome> outcomes;
  for (const WorkloadEvent& event : run.GetWorkload().events) {
    const EventRecord& record = run.GetRecord().events[outcomes.size()];
    outcomes.push_back({.description = DescribeEvent(event, record),
                        .is_skipped = record.is_skipped,
                        .interval = record.interval});
  }
  for (const Fault& fault : run.GetFaults()) {
    EventOutcome& outcome = outcomes[fault.event_index];
    outcome.is_fault = true;
    if (fault.is_crash)
      outcome.interval.end = GetRestartTime(run, run.GetRecord().events[fault.event_index]);
  }
  return outcomes;
}

void CopyCounts(const RunRecord& record, Verdict& verdict) {
  verdict.InitializeMetrics({Metric::kUnscriptedExitCount, Metric::kFailedOperationCount});
  for (const std::string& text : record.unscripted_exits) {
    verdict.CountViolation(Metric::kUnscriptedExitCount, [&] { return text; });
  }
  for (const std::string& text : record.failed_operations) {
    verdict.CountViolation(Metric::kFailedOperationCount, [&] { return text; });
  }
  verdict.gateway_counters = record.gateway_counters;
  double& owner_change_count = verdict.metrics[Metric::kOwnerChangeCount];
  for (const char* name : kOwnerChangeCounters) {
    const auto counter = record.gateway_counters.find(fmt::format("shard.{}", name));
    if (counter != record.gateway_counters.end()) owner_change_count += counter->second;
  }
  verdict.topology = record.topology;
}

}  // namespace

Verdict CheckRun(const Workload& workload, const RunRecord& record, Tier tier, Micros clock_error) {
  PartGroup parts;
  Trace trace;
  return CheckRun(workload, record, tier, clock_error, parts, trace);
}

Verdict CheckRun(const Workload& workload, const RunRecord& record, Tier tier, Micros clock_error,
                 PartGroup& parts, Trace& trace) {
  const ObservedRun run(workload, record, tier, clock_error, parts);
  Verdict verdict{.events = ListEvents(run)};
  if (trace.IsOpen()) verdict.max_example_count = kMaxTracedExampleCount;
  verdict.timeline.resize(
      std::chrono::ceil<std::chrono::seconds>(workload.phases.GetEnd()).count());
  CopyCounts(record, verdict);
  if (clock_error > 0s) verdict.metrics[Metric::kClockErrorMs] = ToMilliseconds(clock_error);
  for (const auto check : {CheckPacketDefects, CheckFlowSurvival, CheckStalls, CheckBindings,
                           CheckLeftoverSessions, CheckAddresses, CheckPlacement, CheckRefusals,
                           CheckSessionCaps, CheckAdmission, MeasureLoad}) {
    check(run, verdict);
  }
  if (trace.IsOpen()) TraceFlows(run, verdict, trace);
  MergeVerdicts(parts, verdict);
  CheckValidity(run, verdict);
  return verdict;
}

}  // namespace shardnat::load
