#pragma once

#include <string>
#include <vector>

#include "load/checker/verdict.h"
#include "load/workload/variant.h"

namespace shardnat::load {

struct RunResult {
  Variant variant;
  Workload workload;  // The result of ApplyVariant().
  Verdict verdict;
  std::string start_time;  // In UTC, for finding an event in the logs of the nodes.
};

// The result of one workload over its seeds.
struct Summary {
  std::vector<RunResult> runs;  // Not empty. They differ only in the seed.
  MetricValues metrics;         // The worst value of each.
  std::vector<Bound> failed_bounds;

  const Workload& GetWorkload() const { return runs.front().workload; }
  const Variant& GetVariant() const { return runs.front().variant; }
  bool IsValid() const;
};

Summary SummarizeRuns(std::vector<RunResult> runs);

}  // namespace shardnat::load
