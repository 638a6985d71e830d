#pragma once

#include <nlohmann/json.hpp>

#include "server/host_server.h"
#include "server/router_server.h"
#include "server/shard_server.h"

namespace shardnat::admin {

// The answer to GET /v1/status: the merged status of the node's workers.
absl::StatusOr<nlohmann::json> BuildReport(server::ShardServer& node);
absl::StatusOr<nlohmann::json> BuildReport(server::RouterServer& node);
absl::StatusOr<nlohmann::json> BuildReport(server::HostServer& node);

}  // namespace shardnat::admin
