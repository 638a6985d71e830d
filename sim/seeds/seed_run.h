#pragma once

#include <string>
#include <vector>

#include "base/counters.h"
#include "sim/world.h"

namespace shardnat::sim {

struct SeedResult {
  std::vector<std::string> violations;
  CounterMap counters;  // Of every node, and of the simulator with the prefix "sim.".
};

// Runs a random cluster, workload and sequence of faults, then heals everything and checks that the
// cluster recovers. The result and the trace depend only on `seed` and the source code.
SeedResult RunSeed(uint64_t seed, TraceLevel trace_level = TraceLevel::kNone,
                   std::ostream& trace_output = std::cout);

// Returns the entries of `counters` for the rare paths that a set of seeds must reach.
CounterMap SelectRarePaths(const CounterMap& counters, uint64_t first_seed);

}  // namespace shardnat::sim
