#pragma once

// Lists live sessions. The JSON format is in docs/tenants.md.

#include <functional>
#include <string>
#include <vector>

#include "operations/operator_client.h"
#include "slice/slice_status.h"

namespace shardnat::operations {

// The body of a shard's POST /v1/sessions, without the slice and cursor.
nlohmann::json MakeSessionQuery(const slice::SessionFilter& filter);

// Calls `visit` with each matching session, slice by slice, and holds only one page in memory.
// Returns one error message for each slice that could not be read completely.
std::vector<std::string> ListSessions(OperatorClient& client, const slice::SessionFilter& filter,
                                      const std::function<void(const nlohmann::json&)>& visit);

}  // namespace shardnat::operations
