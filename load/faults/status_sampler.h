#pragma once

// Functions that poll the gateway's admin API every 100 ms until the run's clock stops.

#include "load/faults/run_context.h"

namespace shardnat::load {

// The current next hop of every routed prefix, each with the time of its last change. Asks the
// router at `router_index` first, and sets that to the router that answered.
absl::StatusOr<std::vector<RouteRecord>> ReadRoutes(const RunContext& context,
                                                    size_t& router_index);

// Records every change of a route.
RunRecord SampleRoutes(const RunContext& context);

// Records kRouteChangeCounter, across the routers' restarts.
RunRecord CountRouteChanges(const RunContext& context);

// Records the refusal counters and the protection of one shard, across its restarts.
RunRecord SampleShard(const RunContext& context, int shard);

}  // namespace shardnat::load
