#pragma once

#include "sim/simulation.h"

namespace shardnat::sim {

// Waits until no owner has a session for the flows that Traffic::ListDeadFlows() returns now, and
// reports a violation for each that remains after `timeout`. The restart of a shard's process is a
// fault, which retains an ended session as a takeover does, so `timeout` runs from the last one.
void ExpectDeadSessionsToEnd(Simulation& simulation, Duration timeout);

}  // namespace shardnat::sim
