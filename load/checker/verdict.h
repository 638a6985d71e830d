#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/counters.h"
#include "load/checker/cause_counts.h"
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

// Which replica of a slice a fault has hit. The slices with kNone are the control.
enum class SliceImpact : uint8_t { kOwner, kBuddy, kNone };
inline constexpr std::array<std::string_view, 3> kSliceImpactNames = {"owner", "buddy", "none"};

// How one slice admitted the eligible flows whose home it was, after a fault.
struct SliceAdmission {
  Ipv4Address slice;  // The first address of its prefix.
  SliceImpact impact = SliceImpact::kNone;
  uint64_t flow_count = 0;
  uint64_t lost_first_packet_count = 0;
  Micros longest_wait{};  // Of a first packet that arrived.
  Micros longest_gap{};   // From a flow's start to the slice's next admission.
  Micros resume_delay{};  // From the start of the fault to the end of that gap.

  bool operator==(const SliceAdmission&) const = default;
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
  std::vector<SliceAdmission> slices;
};

// The checker's result for one run.
struct Verdict {
  MetricValues metrics;
  // For diagnosis: the first few violations of a count, or the worst case of a maximum.
  std::map<Metric, std::vector<std::string>> examples;
  CauseTable causes;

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
  void CountCause(std::string_view failure, const Cause& cause, const Describe& describe) {
    CauseCounts& counts = causes[std::string(failure)][cause.name];
    counts.AddCause(cause);
    if (counts.example.empty()) counts.example = describe();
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
