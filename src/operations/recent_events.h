#pragma once

#include <map>
#include <span>
#include <string>
#include <vector>

#include "operations/operator_client.h"

namespace shardnat::operations {

struct RecentEvents {
  // Objects with "time", "node", "severity", "name" and "message", oldest first.
  std::vector<nlohmann::json> events;
  std::map<std::string, std::string> errors;  // Of the nodes that did not answer.
};

// Returns the `limit` newest events that `nodes` remember.
RecentEvents GetRecentEvents(OperatorClient& client, std::span<const std::string> nodes,
                             size_t limit);

}  // namespace shardnat::operations
