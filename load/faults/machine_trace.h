#pragma once

#include "load/faults/run_context.h"

namespace shardnat::load {

// Writes to the trace, in each second until the clock stops, the totals of this machine's CPUs and
// network devices, and the CPU times of the threads of this process and of its nodes.
void TraceMachine(const RunContext& context);

}  // namespace shardnat::load
