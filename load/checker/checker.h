#pragma once

#include "load/checker/verdict.h"
#include "load/record/run_record.h"

namespace shardnat::load {

// Computes every metric of `record`, a run of `workload`, which is the
// result of ApplyVariant() for `tier`. `clock_error` is 0 for a record from one machine.
Verdict CheckRun(const Workload& workload, const RunRecord& record, Tier tier,
                 Micros clock_error = 0s);

}  // namespace shardnat::load
