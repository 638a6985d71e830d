#pragma once

#include <vector>

#include "load/checker/observed_run.h"
#include "load/checker/verdict.h"

namespace shardnat::load {

// Collective. Measures the 8 s after the start of `fault`, or the time until the next fault, for
// each slice that was the home of an eligible flow then. `is_eligible` has an element for each
// flow.
std::vector<SliceAdmission> MeasureSliceAdmission(const ObservedRun& run, const Fault& fault,
                                                  const std::vector<bool>& is_eligible);

}  // namespace shardnat::load
