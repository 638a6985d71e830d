#pragma once

// What one role of a replica passes to the next.

#include <algorithm>

#include "replication/replicated_state.h"
#include "replication/settings.h"

namespace shardnat::replication {

// For how long the owner in a handoff waits for the commit of its log. An aborted handoff costs a
// snapshot, which takes longest on the slowest path.
inline Duration GetHandoffTimeout(const Settings& settings, Duration round_trip_time) {
  return settings.handoff_timeout +
         3 * std::clamp<Duration>(round_trip_time, 0s, settings.ack_timeout);
}

// From follower to owner.
struct Promotion {
  OwnershipCause cause = OwnershipCause::kCreation;
  Duration inherited_lag{};            // See Log::GetInheritedLag().
  Time stale_lease_end_time = kNever;  // After a handoff, the previous owner's.
  Time lease_end_time = Time::min();   // Of the lease that the replica had as follower.
  uint32_t resumption_count = 0;       // See SavedReplica.
};

// The table with which a follower starts.
enum class TableOrigin : uint8_t {
  kNone,
  kDeposed,  // Its own as owner, which can differ from the next owner's in uncommitted records.
  kAbortedHandoff,  // The same, but the replica gave up the slice by its own swap.
  kHandedOff,       // Its own as owner, equal to the one with which the next owner starts.
};

// From owner to follower.
struct FormerOwnership {
  TableOrigin origin = TableOrigin::kNone;
  Time lease_end_time = Time::min();  // It stays valid, as it would for an owner that knew nothing.
  Time stale_lease_end_time = Time::min();
};

}  // namespace shardnat::replication
