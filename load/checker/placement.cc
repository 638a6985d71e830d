#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

constexpr Micros kDrainMargin = 1s;
constexpr Micros kShareWindow = 5s;

bool HasDelayedMap(const ObservedRun& run, const FlowRecord& flow) {
  const Micros propagation = run.GetWorkload().topology.map_propagation + kDrainMargin;
  const std::vector<size_t> indexes = run.FindEvents(Action::kDelayMap);
  return std::any_of(indexes.begin(), indexes.end(), [&](size_t index) {
    const EventRecord& event = run.GetRecord().events[index];
    return event.target.Contains(Role::kHost, flow.host) &&
           Interval{event.interval.begin, event.interval.end + propagation}.Contains(flow.start);
  });
}

// A later add_shard returns a draining shard to service.
Micros GetDrainEnd(const ObservedRun& run, int shard, Micros drain_start) {
  for (const size_t index : run.FindEvents(Action::kAddShard)) {
    const EventRecord& event = run.GetRecord().events[index];
    if (event.interval.begin > drain_start && event.target.Contains(Role::kShard, shard)) {
      return event.interval.begin - run.GetClockError();
    }
  }
  return kNoTime;
}

void CheckDrain(const ObservedRun& run, int shard, Micros drain_start, Verdict& verdict) {
  const Micros deadline = drain_start + run.GetWorkload().topology.map_propagation + kDrainMargin;
  const Micros drain_end = GetDrainEnd(run, shard, drain_start);
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (flow.start > deadline && flow.admit < drain_end &&
        run.GetOwner(flow, flow.admit) == shard &&
        (run.GetTier() >= Tier::kStrict || !HasDelayedMap(run, flow))) {
      verdict.CountViolation(Metric::kNewFlowOnDrainingShardCount,
                             [&] { return run.DescribeFlow(flow); });
    }
  }
}

// A shard that still has a live or lingering flow is right not to report completion.
void CheckDrainTimeout(const ObservedRun& run, const EventRecord& stop, Verdict& verdict) {
  const Micros time = stop.interval.begin;
  const Micros linger = run.GetWorkload().timeouts.tcp_closed_linger;
  const auto& flows = run.GetRecord().flows;
  const bool has_session = std::any_of(flows.begin(), flows.end(), [&](const FlowRecord& flow) {
    return flow.admit <= time && time < flow.end + (flow.is_closed ? linger : 0s) &&
           stop.target.Contains(Role::kShard, run.GetOwner(flow, time));
  });
  if (run.GetParts().SumValue(has_session) > 0) return;
  verdict.CountViolation(Metric::kDrainTimeoutCount, [&] {
    return fmt::format("{} had no flow at {:.3f} s, but was not drained", ToString(stop.target),
                       ToSeconds(time));
  });
}

struct ShardState {
  bool is_member = false;
  bool is_running = true;
  bool is_added = false;
};

// Returns the shards that are running and not draining at `time`.
std::map<int, ShardState> GetActiveShards(const ObservedRun& run, Micros time) {
  const Workload& workload = run.GetWorkload();
  std::map<int, ShardState> shards;
  for (const int shard : run.GetRecord().topology.shards) shards[shard].is_member = true;
  for (size_t index = 0; index < workload.events.size(); ++index) {
    const EventRecord& event = run.GetRecord().events[index];
    if (event.is_skipped || event.interval.begin > time || event.target.role != Role::kShard)
      continue;
    const Action action = workload.events[index].action;
    for (const int shard : event.target.indexes) {
      ShardState& state = shards[shard];
      if (action == Action::kAddShard) state = {.is_member = true, .is_added = true};
      if (action == Action::kDrain) state.is_member = false;
      if (action == Action::kCrash) state.is_running = event.interval.end <= time;
      if (action == Action::kRestart) state.is_running = true;
    }
  }
  std::erase_if(shards, [](const auto& entry) {
    return !entry.second.is_member || !entry.second.is_running;
  });
  return shards;
}

void MeasureAddedShardShare(const ObservedRun& run, Verdict& verdict) {
  const Interval window{run.GetMeasureInterval().end - kShareWindow, run.GetMeasureInterval().end};
  const std::map<int, ShardState> shards = GetActiveShards(run, window.end);
  std::map<int, double> counts;
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (window.Contains(flow.admit)) ++counts[run.GetOwner(flow, flow.admit)];
  }
  counts = run.GetParts().SumCounts(counts);
  double total_count = 0;
  for (const auto& [shard, state] : shards) total_count += counts[shard];
  for (const auto& [shard, state] : shards) {
    if (!state.is_added) continue;
    const double ratio = counts[shard] * shards.size() / std::max(total_count, 1.0);
    double& minimum =
        verdict.metrics.try_emplace(Metric::kAddedShardShareRatio, ratio).first->second;
    if (ratio > minimum) continue;
    minimum = ratio;
    verdict.examples[Metric::kAddedShardShareRatio] = {
        fmt::format("shard-{} admitted {} of the {} new flows of {} shards", shard, counts[shard],
                    total_count, shards.size())};
  }
}

}  // namespace

void CheckPlacement(const ObservedRun& run, Verdict& verdict) {
  verdict.InitializeMetrics({Metric::kNewFlowOnDrainingShardCount, Metric::kDrainTimeoutCount,
                             Metric::kRouteChangeCount});
  const std::vector<EventRecord>& events = run.GetRecord().events;
  for (const size_t index : run.FindEvents(Action::kDrain)) {
    for (const int shard : events[index].target.indexes) {
      CheckDrain(run, shard, events[index].interval.begin, verdict);
    }
  }
  for (const size_t index : run.FindEvents(Action::kStopWhenDrained)) {
    if (events[index].has_timed_out) CheckDrainTimeout(run, events[index], verdict);
  }
  MeasureAddedShardShare(run, verdict);
  for (const RouteRecord& route : run.GetRoutes().GetChanges(run.GetMeasureInterval())) {
    ++verdict.metrics[Metric::kRouteChangeCount];
    ++verdict.GetTimelinePoint(route.time).route_change_count;
  }
  // The samples miss a route that returns between two of them, and a counter dies with its router.
  const CounterMap& counters = run.GetRecord().gateway_counters;
  if (const auto counter = counters.find(kRouteChangeCounter); counter != counters.end()) {
    double& count = verdict.metrics[Metric::kRouteChangeCount];
    count = std::max(count, static_cast<double>(counter->second));
  }
}

}  // namespace shardnat::load
