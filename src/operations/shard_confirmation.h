#pragma once

#include <string>
#include <vector>

#include "operations/operator_client.h"

namespace shardnat::operations {

// Waits briefly until each shard answers the request with at least this "generation" of a record.
// Returns the shards that have not.
std::vector<std::string> WaitForGeneration(OperatorClient& client, const std::string& path,
                                           const nlohmann::json& body, uint64_t generation);

}  // namespace shardnat::operations
