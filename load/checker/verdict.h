#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/counters.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// One second of a run.
struct TimelinePoint {
  double new_flow_count = 0;
  double live_flow_count = 0;
  double delivered_packet_count = 0;
  double lost_packet_count = 0;  // Of live flows.
  double lost_first_packet_count = 0;
  double unadmitted_packet_count = 0;  // Lost before the admission of their flows, eligible or not.
  double stall_ms = 0;
  double first_packet_p99_ms = 0;
  double route_change_count = 0;
  double shard_resident_mib = 0;
  double steal_cpu_count = 0;

  bool operator==(const TimelinePoint&) const = default;
};

struct EventOutcome {
  std::string description;
  bool is_skipped = false;
  bool is_fault = false;
  Interval interval;
  // The remaining fields are set only for faults.
  std::optional<double> affected_stall_ms;
  std::optional<double> admission_recovery_s;
  std::optional<double> redundancy_recovery_s;
};

// The checker's result for one run.
struct Verdict {
  MetricValues metrics;
  // For diagnosis: the first few violations of a count, or the worst case of a maximum.
  std::map<Metric, std::vector<std::string>> examples;

  std::vector<std::string> invalid_reasons;  // With any, the run neither passes nor fails.
  std::vector<EventOutcome> events;          // One for each of Workload::events.
  std::vector<TimelinePoint> timeline;
  CounterMap gateway_counters;
  ClusterTopology topology;
  size_t max_example_count = kMaxExampleCount;  // For each metric.

  // Increments `metric`. `describe` returns a string, and is called only if that is kept.
  template <typename Describe>
  void CountViolation(Metric metric, const Describe& describe) {
    if (++metrics[metric] <= max_example_count) examples[metric].push_back(describe());
  }

  template <typename Describe>
  void RaiseMaximum(Metric metric, double value, const Describe& describe) {
    if (value <= metrics[metric]) return;
    metrics[metric] = value;
    examples[metric] = {describe()};
  }

  void InitializeMetrics(std::initializer_list<Metric> names) {
    for (const Metric metric : names) metrics[metric] = 0;
  }

  TimelinePoint& GetTimelinePoint(Micros time) {
    return timeline[std::min<size_t>(time / 1s, timeline.size() - 1)];
  }
};

}  // namespace shardnat::load
