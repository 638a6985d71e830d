#pragma once

#include <istream>

#include "load/faults/run_context.h"

namespace shardnat::load {

// Returns the steal time of all CPUs in clock ticks. `statistics` has the text of /proc/stat.
uint64_t ParseStealTicks(std::istream& statistics);

// Records this machine's ResourceSample::steal_seconds until `clock` stops.
RunRecord SampleStealTime(const RunClock& clock);

}  // namespace shardnat::load
