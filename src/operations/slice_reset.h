#pragma once

#include "operations/operator_client.h"

namespace shardnat::operations {

// Restarts the slice without sessions and returns its new owner. Refuses if one of its replicas
// answers.
absl::StatusOr<ShardId> ResetSlice(OperatorClient& client, Ipv4Prefix prefix);

// Ends the slice's closure after a reset, if it has one.
absl::Status ReopenSlice(OperatorClient& client, Ipv4Prefix prefix);

}  // namespace shardnat::operations
