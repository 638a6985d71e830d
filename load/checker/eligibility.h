#pragma once

#include <vector>

#include "load/checker/observed_run.h"

namespace shardnat::load {

// Returns for each flow whether the gateway had to admit it: its server answers, and neither its
// tenant's session cap nor a permitted shortage of ports excuses a refusal.
std::vector<bool> FindEligibleFlows(const ObservedRun& run);

}  // namespace shardnat::load
