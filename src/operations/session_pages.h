#pragma once

// Lists live sessions in pages, with no state between two calls.

#include <compare>
#include <optional>
#include <string>
#include <vector>

#include "operations/operator_client.h"
#include "slice/slice_status.h"

namespace shardnat::operations {

// A position in the order of slices, of the ranges in which an owner scans its table, and of public
// endpoints within such a range.
struct SessionCursor {
  SliceId slice{};
  Epoch epoch = 0;  // Each owner has another order, so a new epoch starts the slice again.
  nat::SessionId range_start = 0;
  Endpoint last_endpoint;   // The last one that has been listed in that range.
  uint32_t process_id = 0;  // A restart of the owner changes the order too. 0 for release 0.7.0.

  auto operator<=>(const SessionCursor&) const = default;
};

std::string ToString(const SessionCursor& cursor);
absl::StatusOr<SessionCursor> ParseSessionCursor(std::string_view text);

struct SessionListPage {
  std::vector<nlohmann::json> sessions;
  std::optional<SessionCursor> next_cursor;
};

// Returns at most `limit` sessions after `cursor`, and fewer if the scan takes about a second.
// Fails with kUnavailable if the owner that `state` names for a slice does not list it. A session
// that lives throughout a listing is on exactly one page, or on more if its slice changes its
// owner or that restarts.
absl::StatusOr<SessionListPage> FetchSessionPage(OperatorClient& client,
                                                 const store::ClusterState& state,
                                                 const slice::SessionFilter& filter,
                                                 SessionCursor cursor, size_t limit);

}  // namespace shardnat::operations
