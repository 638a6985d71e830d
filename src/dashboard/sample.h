#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "absl/time/time.h"
#include "base/time.h"
#include "operations/cluster_status.h"
#include "operations/tenants.h"

namespace shardnat::dashboard {

// The results of one round of queries.
struct Sample {
  Time time;  // At which the queries started.
  absl::Time calendar_time;
  operations::ClusterStatus status;
  operations::TenantList tenants;
  std::vector<nlohmann::json> events;  // Of the shards; see operations::RecentEvents.
};

}  // namespace shardnat::dashboard
