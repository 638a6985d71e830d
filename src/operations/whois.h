#pragma once

// Attributes a public endpoint to a tenant's flow. The JSON format is in docs/flow-log.md.

#include <optional>
#include <string>
#include <variant>

#include "flowlog/wall_time.h"
#include "operations/cluster_status.h"
#include "operations/operator_client.h"

namespace shardnat::operations {

// An address without a port is for FindAddressHolder().
using WhoisSubject = std::variant<Endpoint, Ipv4Address>;
absl::StatusOr<WhoisSubject> ParseWhoisSubject(std::string_view text);

// Like flowlog::ParseWallTime(), but fails for a time in the future.
absl::StatusOr<flowlog::WallTimeRange> ParsePastTime(const std::string& time);

// Returns an answer about the endpoint or address `subject`, with null in the fields of a flow.
nlohmann::json MakeWhoisAnswer(const std::string& subject, std::string_view result,
                               const std::vector<std::string>& reasons = {});

// Asks the session table of the endpoint's owner.
nlohmann::json FindCurrentBinding(OperatorClient& client, Endpoint public_endpoint);

// Combines the shards' replies to /v1/whois.
nlohmann::json MergeReplies(Endpoint public_endpoint, const NodeReplies& replies);

// Asks the flow logs of all shards. `time` has a format of flowlog::ParseWallTime().
absl::StatusOr<nlohmann::json> FindPastBinding(OperatorClient& client, Endpoint public_endpoint,
                                               const std::string& time);

inline absl::StatusOr<nlohmann::json> FindBinding(OperatorClient& client, Endpoint public_endpoint,
                                                  const std::optional<std::string>& time) {
  if (time) return FindPastBinding(client, public_endpoint, *time);
  return FindCurrentBinding(client, public_endpoint);
}

}  // namespace shardnat::operations
