#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "absl/container/flat_hash_set.h"
#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

constexpr double kMinCountedFraction = 0.99;
// A first packet may wait this long for its buddy before it is refused and counted.
constexpr Micros kCountingDelay = 1s;

// Returns the shards that `partition` separates from all other shards.
std::vector<int> GetIsolatedShards(const EventRecord& partition) {
  const NodeSet& source = partition.target;
  const NodeSet& destination = partition.destination;
  if (source.role != Role::kShard || destination.role != Role::kShard) return {};
  if (source.is_named && destination.is_named) return {};
  const NodeSet& isolated = source.is_named ? source : destination;
  if (isolated.is_named && isolated.indexes.size() > 1) return {};
  return isolated.indexes;
}

void CheckIsolation(const ObservedRun& run, int shard, Interval isolation, Verdict& verdict) {
  const Micros settling_time = run.GetWorkload().topology.route_propagation + kTransitMargin;
  isolation = {isolation.begin + run.GetClockError(), isolation.end - run.GetClockError()};
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (!isolation.Contains(flow.start) || !isolation.Contains(flow.admit)) continue;
    const Interval interval{flow.admit, flow.admit + settling_time};
    if (run.GetRoutes().GetOwners(flow.public_address, interval) == std::vector{shard}) {
      verdict.CountViolation(Metric::kIsolatedAdmissionCount,
                             [&] { return run.DescribeFlow(flow); });
    }
  }
}

// The counters are sampled, so their increase in an interval is known only within a range.
struct CounterIncrease {
  double minimum = 0;
  double maximum = 0;
};

CounterIncrease GetRefusalIncrease(const RunRecord& record, Interval interval) {
  CounterIncrease increase;
  std::map<int, ShardSample> previous_samples;
  for (const ShardSample& sample : record.shard_samples) {
    ShardSample& previous = previous_samples[sample.shard];
    const auto step = static_cast<double>(sample.refusal_count - previous.refusal_count);
    if (interval.Overlaps({previous.time, sample.time})) increase.maximum += step;
    if (previous.time >= interval.begin && sample.time <= interval.end) increase.minimum += step;
    previous = sample;
  }
  return increase;
}

// A shard that crashes takes with it the refusals that it counted after the last sample.
bool MayBeUncounted(const ObservedRun& run, Micros time) {
  const auto precedes_crash = [time](const Fault& fault) {
    const Micros crash_time = fault.interval.begin;
    return fault.is_crash && Interval{crash_time - kSampleInterval, crash_time}.Contains(time);
  };
  return run.IsLossy(time) ||
         std::any_of(run.GetFaults().begin(), run.GetFaults().end(), precedes_crash);
}

double GetPermittedLossCount(const ObservedRun& run, Interval interval) {
  for (const Bound& bound : run.GetWorkload().bounds) {
    if (bound.metric != Metric::kSteadyFirstPacketLossFraction || !bound.is_maximum) continue;
    const auto& flows = run.GetRecord().flows;
    return bound.limit * run.GetParts().SumValue(std::count_if(
                             flows.begin(), flows.end(), [interval](const FlowRecord& flow) {
                               return interval.Contains(flow.start);
                             }));
  }
  return 0;
}

void CheckRefusalCounters(const ObservedRun& run, Interval interval, Verdict& verdict) {
  const RunRecord& record = run.GetRecord();
  const Micros error = run.GetClockError();
  const Interval send_interval{interval.begin - kCountingDelay - error, interval.end + error};
  const Interval count_interval{interval.begin - error, interval.end + kCountingDelay + error};
  double packet_count = 0;
  absl::flat_hash_set<FlowIndex> flows;
  absl::flat_hash_set<FlowIndex> excused_flows;
  for (const LostPacket& packet : record.lost_packets) {
    if (packet.time >= record.flows[packet.flow].admit) continue;
    if (send_interval.Contains(packet.time)) ++packet_count;
    if (!interval.Contains(packet.time)) continue;
    flows.insert(packet.flow);
    if (MayBeUncounted(run, packet.time) || run.IsStranded(packet))
      excused_flows.insert(packet.flow);
  }
  packet_count = run.GetParts().SumValue(packet_count);
  const double flow_count = run.GetParts().SumValue(flows.size());
  const double excused_count = run.GetParts().SumValue(excused_flows.size());
  const double minimum =
      kMinCountedFraction * (flow_count - excused_count) - GetPermittedLossCount(run, interval);
  const double counted = GetRefusalIncrease(record, interval).minimum;
  if (GetRefusalIncrease(record, count_interval).maximum >= minimum && counted <= packet_count)
    return;
  verdict.CountViolation(Metric::kRefusalCounterViolationCount, [&] {
    return fmt::format(
        "from {:.1f} s to {:.1f} s the gateway counted {} refusals, but {} flows lost {} packets "
        "before admission, and a fault explains {} of those flows",
        ToSeconds(interval.begin), ToSeconds(interval.end), counted, flow_count, packet_count,
        excused_count);
  });
}

}  // namespace

void CheckRefusals(const ObservedRun& run, Verdict& verdict) {
  // Counters are sampled until this long after the last packet at most.
  constexpr Micros kSamplingTail = 1min;
  verdict.InitializeMetrics(
      {Metric::kIsolatedAdmissionCount, Metric::kRefusalCounterViolationCount});
  for (const size_t index : run.FindEvents(Action::kPartition)) {
    const EventRecord& partition = run.GetRecord().events[index];
    for (const int shard : GetIsolatedShards(partition)) {
      CheckIsolation(run, shard, partition.full_effect, verdict);
    }
  }
  CheckRefusalCounters(run, {0s, run.GetWorkload().phases.GetEnd() + kSamplingTail}, verdict);
  for (const Fault& fault : run.GetFaults()) CheckRefusalCounters(run, fault.window, verdict);
  verdict.metrics[Metric::kRefusedPacketCount] =
      GetRefusalIncrease(run.GetRecord(), run.GetMeasureInterval()).maximum;
}

}  // namespace shardnat::load
