#pragma once

#include "load/workload/workload.h"

namespace shardnat::load {

// The threads that a run on one machine uses.
struct ThreadCounts {
  int generator = 1;
  int per_shard = 1;
};

// An estimate of the highest packet rate of `workload`, in both directions together.
double EstimatePacketsPerSecond(const Workload& workload);

// An estimate of the generators' memory at the end of the run, without the flows of events.
size_t EstimateHeapBytes(const Workload& workload);

ThreadCounts ChooseThreadCounts(const Workload& workload, int cpu_count);

}  // namespace shardnat::load
