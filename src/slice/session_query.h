#pragma once

#include "nat/session_table.h"
#include "slice/slice_status.h"

namespace shardnat::slice {

SessionInfo DescribeSession(Time now, const nat::SessionTable& table, const nat::Session& session);

// Examines a bounded number of sessions, starting at `cursor`, which is 0 for the first page. The
// pages list a session exactly once if it exists from the first call to the last.
SessionPage ReadSessionPage(Time now, const nat::SessionTable& table, const SessionFilter& filter,
                            nat::SessionId cursor);

}  // namespace shardnat::slice
