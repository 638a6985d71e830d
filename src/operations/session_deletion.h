#pragma once

#include "operations/operator_client.h"
#include "slice/slice_status.h"

namespace shardnat::operations {

// Ends the sessions that match `filter`, and returns their number once both replicas of each slice
// know it. Waits for a takeover that is in progress. After kUnavailable, some may be left.
absl::StatusOr<uint64_t> DeleteSessions(OperatorClient& client, const slice::SessionFilter& filter);

}  // namespace shardnat::operations
