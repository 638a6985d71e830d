#include <fmt/core.h>

#include <map>

#include "load/checker/predicates.h"

namespace shardnat::load {
namespace {

constexpr double kMinOfferedFraction = 0.98;
// A shard with a greater share of the live flows needs a probe in each direction when it fails.
constexpr double kMaxUnprobedShare = 0.05;

void CheckOfferedLoad(const RunRecord& record, Verdict& verdict) {
  std::map<int64_t, TrafficBucket> seconds;
  for (size_t index = 0; index < record.buckets.size(); ++index) {
    seconds[index * kBucketDuration / 1s] += record.buckets[index];
  }
  for (const auto& [second, counts] : seconds) {
    if (counts.offered_flow_count >= kMinOfferedFraction * counts.scheduled_flow_count) continue;
    verdict.invalid_reasons.push_back(
        fmt::format("the generator offered {} of the {} flows scheduled for second {}",
                    counts.offered_flow_count, counts.scheduled_flow_count, second));
    return;
  }
}

void CheckProbeCoverage(const ObservedRun& run, const NodeSet& shards, Micros time,
                        Verdict& verdict) {
  std::map<int, double> inbound_counts;
  std::map<int, double> outbound_counts;
  for (const FlowRecord& flow : run.GetRecord().flows) {
    if (!flow.IsProbe() || !flow.IsLive(time)) continue;
    ++(flow.is_inbound_probe ? inbound_counts : outbound_counts)[run.GetOwner(flow, time)];
  }
  inbound_counts = run.GetParts().SumCounts(inbound_counts);
  outbound_counts = run.GetParts().SumCounts(outbound_counts);
  std::map<int, double> counts = run.CountLiveFlowsByOwner(time);
  double total_count = 0;
  for (const auto& [shard, count] : counts) total_count += count;
  for (const int shard : shards.indexes) {
    if (counts[shard] > kMaxUnprobedShare * total_count &&
        !(inbound_counts.contains(shard) && outbound_counts.contains(shard))) {
      verdict.invalid_reasons.push_back(
          fmt::format("shard-{} had no probe in one direction when it failed at {:.1f} s; raise "
                      "probes.flow_count",
                      shard, ToSeconds(time)));
    }
  }
}

}  // namespace

void CheckValidity(const ObservedRun& run, Verdict& verdict) {
  verdict.invalid_reasons = run.GetRecord().harness_problems;
  CheckOfferedLoad(run.GetRecord(), verdict);
  if (const double count = verdict.metrics[Metric::kGeneratorStalledFlowCount]; count > 0) {
    verdict.invalid_reasons.push_back(
        fmt::format("{:.0f} flows stalled because their generator was behind its schedule", count));
  }
  for (const Fault& fault : run.GetFaults()) {
    for (const NodeSet& nodes : fault.affected_nodes) {
      if (nodes.role == Role::kShard) CheckProbeCoverage(run, nodes, fault.interval.begin, verdict);
    }
  }
  if (run.GetRecord().routes.empty()) {
    verdict.invalid_reasons.emplace_back("no router reported its routes");
  }
}

}  // namespace shardnat::load
