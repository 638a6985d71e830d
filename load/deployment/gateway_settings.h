#pragma once

#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "config/source.h"
#include "load/driver/fabric_access.h"
#include "load/workload/workload.h"

namespace shardnat::load {

// The settings ("KEY=VALUE") with which a shard or a router runs `workload`.
std::vector<std::string> GetGatewaySettings(const Workload& workload);

// Reads the routers, keys and link settings from the configuration of any router.
absl::StatusOr<FabricAccess> LoadFabricAccess(const config::Source& router_config);

}  // namespace shardnat::load
