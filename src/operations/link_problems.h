#pragma once

#include <vector>

#include "operations/cluster_status.h"
#include "operations/problem.h"

namespace shardnat::operations {

// Groups the links that are not up by their state and by the node that they have in common, into
// a bounded number of problems. Omits the links to a node that is itself down or not a member.
std::vector<Problem> DetectLinkProblems(const ClusterStatus& status);

}  // namespace shardnat::operations
