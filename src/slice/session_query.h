#pragma once

#include "nat/session_replica.h"
#include "replication/replicated_state.h"
#include "slice/slice_status.h"

namespace shardnat::slice {

SessionInfo DescribeSession(Time now, const nat::SessionTable& table, const nat::Session& session);

// Examines a bounded number of sessions, starting at `cursor`, which is 0 for the first page. The
// pages list a session exactly once if it exists from the first call to the last.
SessionPage ReadSessionPage(Time now, const nat::SessionTable& table, const SessionFilter& filter,
                            nat::SessionId cursor);

// Ends the matching sessions of one page, as the owner. Ignores `filter.public_endpoint`.
DeletionStep DeleteSessionPage(Time now, nat::SessionReplica& replica, replication::Log& log,
                               const SessionFilter& filter, nat::SessionId cursor);

}  // namespace shardnat::slice
