#include <cmath>
#include <limits>

#include "base/ids.h"
#include "load/report/reports.h"
#include "load/report/timeline_series.h"

namespace shardnat::load {
namespace {

using nlohmann::json;

// Counts become integers. JSON has no infinity, so that becomes the greatest number.
json ToJsonNumber(const std::optional<double>& value) {
  if (!value) return nullptr;
  if (std::isinf(*value)) return std::numeric_limits<double>::max();
  return *value == std::floor(*value) ? json(static_cast<int64_t>(*value)) : json(*value);
}

json BuildMetrics(const MetricValues& metrics) {
  json object;
  for (int index = 0; index < ToNumber(Metric::kCount); ++index) {
    object[std::string(GetName(static_cast<Metric>(index)))] = nullptr;
  }
  for (const auto& [metric, value] : metrics)
    object[std::string(GetName(metric))] = ToJsonNumber(value);
  return object;
}

json BuildTimedCount(const TimedCount& count) {
  return {{"count", count.count},
          {"first_s", ToSeconds(count.times.begin)},
          {"last_s", ToSeconds(count.times.end)}};
}

json BuildCause(const CauseCounts& counts) {
  json object = BuildTimedCount(counts.total);
  object["example"] = counts.example;
  for (const auto& [slice, count] : counts.by_slice)
    object["by_slice"][ToString(slice)] = BuildTimedCount(count);
  for (const auto& [owner, count] : counts.by_owner)
    object["by_owner"][owner == kNoShard ? "none" : GetNodeName(Role::kShard, owner)] = count;
  for (const auto& [tenant, count] : counts.by_tenant)
    object["by_tenant"][std::to_string(tenant)] = count;
  for (const auto& [second, count] : counts.by_second)
    object["by_second"][std::to_string(second)] = count;
  return object;
}

json BuildSlice(const SliceAdmission& slice) {
  return {{"slice", ToString(slice.slice)},
          {"failed_replica", kSliceImpactNames[ToNumber(slice.impact)]},
          {"flow_count", slice.flow_count},
          {"lost_first_packet_count", slice.lost_first_packet_count},
          {"longest_wait_ms", ToMilliseconds(slice.longest_wait)},
          {"admission_gap_ms", ToMilliseconds(slice.longest_gap)},
          {"resumed_ms", ToMilliseconds(slice.resume_delay)}};
}

json BuildEvent(const EventOutcome& event) {
  json slices = json::array();
  for (const SliceAdmission& slice : event.slices) slices.push_back(BuildSlice(slice));
  return {{"description", event.description},
          {"skipped", event.is_skipped},
          {"start_s", ToSeconds(event.interval.begin)},
          {"end_s", ToSeconds(event.interval.end)},
          {"stall_ms", ToJsonNumber(event.affected_stall_ms)},
          {"admission_recovery_s", ToJsonNumber(event.admission_recovery_s)},
          {"redundancy_recovery_s", ToJsonNumber(event.redundancy_recovery_s)},
          {"slices", std::move(slices)}};
}

json BuildRun(const RunResult& run) {
  const Verdict& verdict = run.verdict;
  json object = {{"seed", run.variant.seed},
                 {"start_time", run.start_time},
                 {"topology",
                  {{"shard_count", verdict.topology.shards.size()},
                   {"router_count", verdict.topology.router_count},
                   {"public_address_count", verdict.topology.public_address_count}}},
                 {"invalid_reasons", verdict.invalid_reasons},
                 {"metrics", BuildMetrics(verdict.metrics)},
                 {"examples", json::object()},
                 {"causes", json::object()},
                 {"events", json::array()},
                 {"gateway_counters", verdict.gateway_counters}};
  for (const auto& [metric, examples] : verdict.examples)
    object["examples"][std::string(GetName(metric))] = examples;
  for (const auto& [failure, causes] : verdict.causes) {
    for (const auto& [name, counts] : causes) object["causes"][failure][name] = BuildCause(counts);
  }
  for (const EventOutcome& event : verdict.events) object["events"].push_back(BuildEvent(event));
  for (const TimelineSeries& series : kTimelineSeries) {
    json& values = object["timeline"][series.key];
    for (const TimelinePoint& point : verdict.timeline)
      values.push_back(ToJsonNumber(point.*series.field));
  }
  return object;
}

}  // namespace

json BuildJsonReport(const Summary& summary) {
  const Variant& variant = summary.GetVariant();
  json report = {{"workload", summary.GetWorkload().name},
                 {"tier", kTierNames[ToNumber(variant.tier)]},
                 {"scale", variant.scale},
                 {"load_fraction", variant.load_fraction},
                 {"valid", summary.IsValid()},
                 {"failed_bounds", json::array()},
                 {"metrics", BuildMetrics(summary.metrics)}};
  for (const Bound& bound : summary.failed_bounds)
    report["failed_bounds"].push_back(bound.GetKey());
  for (const RunResult& run : summary.runs) report["runs"].push_back(BuildRun(run));
  return report;
}

}  // namespace shardnat::load
