#pragma once

#include <functional>
#include <optional>

#include "absl/time/time.h"
#include "load/faults/run_context.h"

namespace shardnat::load {

struct ExecutionOptions {
  uint64_t seed = 0;
  TrafficShare share;
  std::optional<absl::Time> start_time;  // By default, as soon as everything is ready.
  ProgressSink report_progress;
  std::function<bool()> is_interrupted;
};

struct Execution {
  absl::Time start_time;
  RunRecord record;
};

// Prepares the gateway's shards and tenants, then runs this process's share of `workload` on it.
absl::StatusOr<Execution> ExecuteWorkload(const Workload& workload, Deployment& deployment,
                                          const ExecutionOptions& options);

}  // namespace shardnat::load
