#pragma once

#include "sim/simulation.h"

namespace shardnat::sim {

// Waits until no owner has a session for the flows that Traffic::ListDeadFlows() returns now, and
// reports a violation for each that remains after `timeout`.
void ExpectDeadSessionsToEnd(Simulation& simulation, Duration timeout);

}  // namespace shardnat::sim
