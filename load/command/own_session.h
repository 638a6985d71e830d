#pragma once

#include "absl/status/status.h"

namespace shardnat::load {

// With kernel.sched_autogroup_enabled, a thread's priority counts only within its session. To
// compete with the gateway's nodes, the generator therefore needs a session that it does not share
// with the user's shell.
//
// Forks, and returns only in the child, which leads a new session. The parent forwards SIGINT,
// SIGTERM and SIGHUP and then ends as the child does. If the parent is killed, the child gets
// SIGTERM, and so still removes its cluster. The process must have only one thread.
absl::Status ContinueInOwnSession();

}  // namespace shardnat::load
