#pragma once

#include "operations/operator_client.h"
#include "slice/slice_status.h"

namespace shardnat::operations {

struct SessionDeletion {
  uint64_t deleted_count = 0;
  uint64_t unconfirmed_count = 0;  // See slice::DeletionStep.
  bool is_lower_bound = false;     // A failed request may have deleted further sessions.
};

// It has `unconfirmed_count` only if that is not 0, and `is_lower_bound` only if that is true.
nlohmann::json ToJson(const SessionDeletion& deletion);

// Ends the sessions that match `filter`, and returns once both replicas of each slice
// know it. Waits for a takeover that is in progress. After kUnavailable, some may be left.
absl::StatusOr<SessionDeletion> DeleteSessions(OperatorClient& client,
                                               const slice::SessionFilter& filter);

}  // namespace shardnat::operations
