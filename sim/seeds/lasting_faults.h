#pragma once

#include "sim/seeds/random_operator.h"
#include "sim/simulation.h"

namespace shardnat::sim {

// Each of these starts in a healthy cluster, injects faults that it never undoes, and reports a
// violation if the cluster does not cope.

// Cuts shards from the store, and then fails one shard. The cluster must become healthy without it,
// and stay so for longer than a lease.
void CheckFailureAfterStoreCut(Simulation& simulation, RandomOperator& random_operator);

// Cuts a random set of links. The owners must settle after a bounded number of takeovers.
void CheckOwnersSettleUnderCutLinks(Simulation& simulation);

}  // namespace shardnat::sim
