#pragma once

#include <span>
#include <vector>

#include "wire/router_links.h"

namespace shardnat::host {

// Returns one worker of each of two routers, or of the only router. Uses rendezvous hashing: adding
// a router moves only the hosts that select it, and a failed router's hosts spread over all others.
// In a wire::IsFullMesh() fabric, all other workers follow, not preferred.
std::vector<wire::RouterWorkerAddress> SelectRouterWorkers(
    HostId host, std::span<const wire::RouterAddress> routers, const wire::LinkSettings& settings);

}  // namespace shardnat::host
