#pragma once

#include "load/checker/observed_run.h"
#include "load/checker/verdict.h"
#include "load/record/trace.h"

namespace shardnat::load {

// Writes what this part's flows experienced: their delays by second and by slice, each slice's
// recovery from each fault, and the examples of `verdict`, which is this part's own.
void TraceFlows(const ObservedRun& run, const Verdict& verdict, Trace& trace);

}  // namespace shardnat::load
