#pragma once

#include "load/faults/process_supervisor.h"
#include "load/faults/run_context.h"

namespace shardnat::load {

// Starts each event of the workload at its time, on its own thread. Returns the events' records and
// errors once all have ended.
RunRecord RunEvents(const RunContext& context, ProcessSupervisor& processes);

}  // namespace shardnat::load
