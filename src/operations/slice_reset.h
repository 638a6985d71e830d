#pragma once

#include <optional>

#include "operations/operator_client.h"

namespace shardnat::operations {

// Restarts the slice without sessions and returns its new owner. Refuses if one of its replicas
// answers.
absl::StatusOr<ShardId> ResetSlice(OperatorClient& client, Ipv4Prefix prefix);

// Ends the closure of the slice with `prefix`, if it has one, or of every slice if `prefix` is
// nullopt.
absl::Status ReopenSlices(OperatorClient& client, std::optional<Ipv4Prefix> prefix);

}  // namespace shardnat::operations
