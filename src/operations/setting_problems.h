#pragma once

#include <vector>

#include "operations/cluster_status.h"

namespace shardnat::operations {

// Compares the config::SharedSettings of the nodes that report them.
std::vector<Problem> DetectSettingProblems(const ClusterStatus& status);

}  // namespace shardnat::operations
