#pragma once

// Functions that poll the gateway's admin API every 100 ms until the run's clock stops.

#include "load/faults/run_context.h"
#include "placement/placement_map.h"

namespace shardnat::load {

// The current next hop of every routed prefix, each with the time of its last change. Asks the
// router at `router_index` first, and sets that to the router that answered.
absl::StatusOr<std::vector<RouteRecord>> ReadRoutes(const RunContext& context,
                                                    size_t& router_index);

// Records every change of a route.
RunRecord SampleRoutes(const RunContext& context);

// Reads the placement map from etcd. Fails with kUnavailable if there is none.
absl::StatusOr<placement::MapPointer> ReadPlacementMap(operations::OperatorClient& client);

// Records `initial_map`, and each later map of which a router learns.
RunRecord SamplePlacements(const RunContext& context, const placement::PlacementMap& initial_map);

// Records kRouteChangeCounter, across the routers' restarts.
RunRecord CountRouteChanges(const RunContext& context);

// Records the refusal counters of one shard and the states of its slices, across its restarts.
RunRecord SampleShard(const RunContext& context, int shard);

}  // namespace shardnat::load
