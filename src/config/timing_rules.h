#pragma once

#include "config/cluster_settings.h"

namespace shardnat::config {

// Checks the inequalities among the lease, the packet age and the quarantine. They are the rows of
// the table "Timing rules" in docs/configuration.md.
absl::Status CheckTimingRules(const ClusterSettings& settings);

}  // namespace shardnat::config
