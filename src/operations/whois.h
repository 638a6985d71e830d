#pragma once

// Attributes a public endpoint to a tenant's flow. The JSON format is in docs/flow-log.md.

#include <string>

#include "operations/operator_client.h"

namespace shardnat::operations {

// Asks the session table of the endpoint's owner.
nlohmann::json FindCurrentBinding(OperatorClient& client, Endpoint public_endpoint);

// Asks the flow logs of all shards. `time` has a format of flowlog::ParseWallTime().
absl::StatusOr<nlohmann::json> FindPastBinding(OperatorClient& client, Endpoint public_endpoint,
                                               const std::string& time);

}  // namespace shardnat::operations
