#include "load/report/sections.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/ids.h"

namespace shardnat::load {
namespace {

std::string FormatOptional(const std::optional<double>& value) {
  return value ? FormatValue(*value) : "";
}

// Formats the median and the maximum of `field` in milliseconds. `slices` must not be empty.
std::string FormatSpread(std::vector<SliceAdmission> slices, Micros SliceAdmission::*field) {
  std::ranges::sort(slices, {}, field);
  return fmt::format("{}; {}", FormatValue(ToMilliseconds(slices[slices.size() / 2].*field)),
                     FormatValue(ToMilliseconds(slices.back().*field)));
}

}  // namespace

std::string FormatValue(double value) {
  constexpr double kMinRoundedValue = 1000;
  // A fraction just below 1 must not appear to be 1.
  if (value > 0.999 && value < 1) return fmt::format("{:.9g}", value);
  if (!std::isfinite(value) || value < kMinRoundedValue) return fmt::format("{:.4g}", value);
  return fmt::format("{}", fmt::group_digits(static_cast<uint64_t>(std::round(value))));
}

std::string FormatHeadline(const Summary& summary) {
  const Variant& variant = summary.GetVariant();
  std::vector<uint64_t> seeds;
  seeds.reserve(summary.runs.size());
  for (const RunResult& run : summary.runs) seeds.push_back(run.variant.seed);
  std::string text = fmt::format("{}, {} shards, {} tier, seed{} {}", summary.GetWorkload().name,
                                 summary.runs.front().verdict.topology.shards.size(),
                                 kTierNames[ToNumber(variant.tier)], seeds.size() > 1 ? "s" : "",
                                 fmt::join(seeds, ", "));
  if (variant.load_fraction < 1)
    text += fmt::format(", load reduced to {:.4g}%", variant.load_fraction * 100);
  if (!summary.IsValid()) return text + ": INVALID";
  return text + (summary.failed_bounds.empty() ? ": PASSED" : ": FAILED");
}

TextTable BuildMetricTable(const Summary& summary) {
  const Workload& workload = summary.GetWorkload();
  TextTable table = {{"METRIC", "VALUE", "BOUND", "RESULT"}};
  for (const auto& [metric, value] : summary.metrics) {
    std::vector<std::string> limits;
    std::string result;
    for (const Bound& bound : workload.bounds) {
      if (bound.metric != metric) continue;
      limits.push_back((bound.is_maximum ? "<= " : ">= ") + FormatValue(bound.limit));
      result = "ok";
    }
    for (const Bound& bound : summary.failed_bounds) {
      if (bound.metric == metric) result = kFailedCell;
    }
    if (workload.expected.contains(metric))
      limits.push_back("expected " + FormatValue(workload.expected.at(metric)));
    table.push_back({std::string(GetName(metric)), FormatValue(value),
                     fmt::format("{}", fmt::join(limits, ", ")), result});
  }
  return table;
}

TextTable BuildEventTable(const RunResult& run) {
  TextTable table = {
      {"NUMBER", "START_S", "END_S", "EVENT", "STALL_MS", "ADMISSION_S", "REDUNDANCY_S"}};
  for (const EventOutcome& event : run.verdict.events) {
    const auto format_time = [&](Micros time) {
      return event.is_skipped ? "" : fmt::format("{:.2f}", ToSeconds(time));
    };
    table.push_back({std::to_string(table.size()), format_time(event.interval.begin),
                     format_time(event.interval.end),
                     event.description + (event.is_skipped ? " (skipped)" : ""),
                     FormatOptional(event.affected_stall_ms),
                     FormatOptional(event.admission_recovery_s),
                     FormatOptional(event.redundancy_recovery_s)});
  }
  return table;
}

TextTable BuildAdmissionTable(const RunResult& run) {
  TextTable table = {{"EVENT", "FAILED_REPLICA", "SLICES", "LOST_FIRST_PACKETS", "LONGEST_WAIT_MS",
                      "ADMISSION_GAP_MS", "RESUMED_MS"}};
  for (size_t index = 0; index < run.verdict.events.size(); ++index) {
    std::map<SliceImpact, std::vector<SliceAdmission>> groups;
    for (const SliceAdmission& slice : run.verdict.events[index].slices)
      groups[slice.impact].push_back(slice);
    for (const auto& [impact, slices] : groups) {
      uint64_t lost_count = 0;
      for (const SliceAdmission& slice : slices) lost_count += slice.lost_first_packet_count;
      table.push_back({std::to_string(index + 1), std::string(kSliceImpactNames[ToNumber(impact)]),
                       std::to_string(slices.size()), FormatValue(lost_count),
                       FormatSpread(slices, &SliceAdmission::longest_wait),
                       FormatSpread(slices, &SliceAdmission::longest_gap),
                       impact == SliceImpact::kNone
                           ? ""
                           : FormatSpread(slices, &SliceAdmission::resume_delay)});
    }
  }
  return table;
}

TextTable BuildCauseTable(const RunResult& run) {
  TextTable table = {{"FAILURE", "CAUSE", "COUNT", "SLICES", "FIRST_S", "LAST_S"}};
  for (const auto& [failure, causes] : run.verdict.causes) {
    for (const auto& [name, counts] : causes) {
      table.push_back({failure, name, FormatValue(counts.total.count),
                       std::to_string(counts.by_slice.size()),
                       fmt::format("{:.2f}", ToSeconds(counts.total.times.begin)),
                       fmt::format("{:.2f}", ToSeconds(counts.total.times.end))});
    }
  }
  return table;
}

std::vector<std::string> ListFindings(const RunResult& run) {
  const Verdict& verdict = run.verdict;
  std::vector<std::string> findings = verdict.invalid_reasons;
  for (std::string& reason : findings) reason.insert(0, "invalid run: ");
  for (const Bound& bound : run.workload.bounds) {
    if (!bound.IsViolatedBy(verdict.metrics) || !verdict.examples.contains(bound.metric)) continue;
    for (const std::string& example : verdict.examples.at(bound.metric)) {
      findings.push_back(fmt::format("{}: {}", GetName(bound.metric), example));
    }
  }
  for (const auto& [name, count] : verdict.gateway_counters) {
    if (name.starts_with("kernel.")) findings.push_back(fmt::format("{}: {} drops", name, count));
  }
  return findings;
}

}  // namespace shardnat::load
