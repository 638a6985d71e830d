#pragma once

#include <functional>

#include "absl/time/time.h"
#include "load/faults/run_context.h"

namespace shardnat::load {

struct ExecutionOptions {
  PartGroup& parts;
  Trace& trace;
  uint64_t seed = 0;
  TrafficShare share;
  ProgressSink report_progress;
  std::function<bool()> is_interrupted;
};

struct Execution {
  absl::Time start_time;
  RunRecord record;      // After ShareTables().
  Micros clock_error{};  // The most by which two parts' times of the run can differ.
};

// Prepares the gateway's shards and tenants, then runs this process's share of `workload` on it.
absl::StatusOr<Execution> ExecuteWorkload(const Workload& workload, Deployment& deployment,
                                          const ExecutionOptions& options);

}  // namespace shardnat::load
