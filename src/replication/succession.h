#pragma once

// What one role of a replica passes to the next.

#include "replication/replicated_state.h"

namespace shardnat::replication {

// From follower to owner.
struct Succession {
  OwnershipCause cause = OwnershipCause::kCreation;
  Duration inherited_lag{};  // See Log::GetInheritedLag().
};

// The table with which a follower starts.
enum class TableOrigin : uint8_t {
  kNone,
  kDeposed,  // Its own as owner, which can differ from the next owner's in uncommitted records.
  kAbortedHandoff,  // The same, but the replica gave up the slice by its own swap.
  kHandedOff,       // Its own as owner, equal to the one with which the next owner starts.
};

}  // namespace shardnat::replication
