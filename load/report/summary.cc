#include "load/report/summary.h"

#include <algorithm>

namespace shardnat::load {
namespace {

double CombineValues(Metric metric, double left, double right) {
  switch (metric) {
    case Metric::kAdmittedBeforeCrashCount:
      return left + right;
    case Metric::kAddedShardShareRatio:
    case Metric::kConnectSuccessFractionPerS:
    case Metric::kPacketsPerShardCpuS:
    case Metric::kPacketsPerRouterCpuS:
    case Metric::kPacketsPerHostCpuS:
    case Metric::kPacketsPerTotalCpuS:
      return std::min(left, right);
    default:
      return metric >= kFirstExpectedMetric ? std::min(left, right) : std::max(left, right);
  }
}

}  // namespace

bool Summary::IsValid() const {
  return std::all_of(runs.begin(), runs.end(),
                     [](const RunResult& run) { return run.verdict.invalid_reasons.empty(); });
}

Summary SummarizeRuns(std::vector<RunResult> runs) {
  Summary summary{std::move(runs)};
  for (const RunResult& run : summary.runs) {
    for (const auto& [metric, value] : run.verdict.metrics) {
      const auto [entry, is_new] = summary.metrics.try_emplace(metric, value);
      if (!is_new) entry->second = CombineValues(metric, entry->second, value);
    }
  }
  for (const Bound& bound : summary.GetWorkload().bounds) {
    const auto fails_bound = [&](const RunResult& run) {
      return bound.IsViolatedBy(run.verdict.metrics);
    };
    if (std::any_of(summary.runs.begin(), summary.runs.end(), fails_bound))
      summary.failed_bounds.push_back(bound);
  }
  return summary;
}

}  // namespace shardnat::load
