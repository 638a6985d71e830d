#pragma once

#include "load/checker/verdict.h"
#include "load/record/part_group.h"
#include "load/record/run_record.h"
#include "load/record/trace.h"

namespace shardnat::load {

// Computes every metric of `record`, a run of `workload`, which is the result of ApplyVariant() for
// `tier`. Each of `parts` calls it with its own record, after ShareTables(), and gets the verdict
// on the whole run. `clock_error` bounds the difference between any two of their clocks.
Verdict CheckRun(const Workload& workload, const RunRecord& record, Tier tier, Micros clock_error,
                 PartGroup& parts, Trace& trace);

// The same for a run of one part.
Verdict CheckRun(const Workload& workload, const RunRecord& record, Tier tier,
                 Micros clock_error = 0s);

}  // namespace shardnat::load
