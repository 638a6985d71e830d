#pragma once

#include "operations/operator_client.h"
#include "packet/flow_key.h"

namespace shardnat::operations {

// Finds the bucket, slice and session of `flow`, or predicts what happens to its first packet.
// The JSON format is in docs/tenants.md.
absl::StatusOr<nlohmann::json> TraceFlow(OperatorClient& client, const packet::FlowKey& flow);

}  // namespace shardnat::operations
