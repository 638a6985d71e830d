#pragma once

#include <functional>

#include "sim/simulation.h"

namespace shardnat::sim {

// Pauses every shard again and again, each time for a random length from `min_pause` to
// `max_pause`, and lets it run for `run_length` in between. Returns a function that ends this and
// resumes the shards.
std::function<void()> StartRepeatedPauses(Simulation& simulation, Duration min_pause,
                                          Duration max_pause, Duration run_length);

}  // namespace shardnat::sim
