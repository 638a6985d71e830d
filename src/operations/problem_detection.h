#pragma once

#include <vector>

#include "operations/cluster_status.h"
#include "operations/problem.h"

namespace shardnat::operations {

// Derives the problems from the other fields of `status`. The most severe come first, and within
// one severity the causes come before their effects.
std::vector<Problem> DetectProblems(const ClusterStatus& status);

}  // namespace shardnat::operations
