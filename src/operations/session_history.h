#pragma once

// Lists ended sessions from the shards' flow logs, in the order of their ends.

#include <string>
#include <vector>

#include "flowlog/history.h"
#include "operations/operator_client.h"

namespace shardnat::operations {

std::string ToString(const flowlog::HistoryCursor& cursor);
absl::StatusOr<flowlog::HistoryCursor> ParseHistoryCursor(std::string_view text);

// The first and the last moment of what flowlog::ParseWallTime() takes.
absl::StatusOr<flowlog::WallTime> ParseFirstMoment(std::string_view text);
absl::StatusOr<flowlog::WallTime> ParseLastMoment(std::string_view text);

nlohmann::json DescribeEndedSession(const flowlog::BindingRecord& deletion);

struct SessionHistoryPage : flowlog::HistoryPage {
  absl::Status completeness;  // Why sessions may be missing.
};

// Asks the shards that `client` knows. `state` tells which ones were removed, and may be null.
// Without `is_start_given`, the period starts with the logs' retention.
absl::StatusOr<SessionHistoryPage> FetchHistoryPage(OperatorClient& client,
                                                    const store::ClusterState* state,
                                                    const flowlog::HistoryFilter& filter,
                                                    const flowlog::HistoryCursor& cursor,
                                                    bool is_start_given, size_t limit);

}  // namespace shardnat::operations
