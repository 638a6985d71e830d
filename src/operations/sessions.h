#pragma once

// Lists and traces live sessions. The JSON formats are in docs/tenants.md.

#include <functional>
#include <string>
#include <vector>

#include "operations/operator_client.h"
#include "slice/slice_status.h"

namespace shardnat::operations {

// Calls `visit` with each matching session, slice by slice, and holds only one page in memory.
// Returns one error message for each slice that could not be read completely.
std::vector<std::string> ListSessions(OperatorClient& client, const slice::SessionFilter& filter,
                                      const std::function<void(const nlohmann::json&)>& visit);

// Finds the bucket, slice and session of `flow`, or predicts what happens to its first packet.
absl::StatusOr<nlohmann::json> TraceFlow(OperatorClient& client, const packet::FlowKey& flow);

}  // namespace shardnat::operations
