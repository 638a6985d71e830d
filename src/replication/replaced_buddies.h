#pragma once

#include <map>

#include "replication/replicated_state.h"
#include "store/slice_record.h"

namespace shardnat::replication {

// The former buddies of one owner that may still have a lease.
class ReplacedBuddies {
 public:
  // `inherited` is the stale lease of the previous owner.
  explicit ReplacedBuddies(StaleLease inherited) : inherited_(inherited) {}

  // The record of `generation` has replaced `buddy`.
  void AddBuddy(store::ReplicaId buddy, uint64_t generation, StaleLease lease);
  // `buddy` had no lease at some time after it saw the record of `generation`.
  void HandleLeaseReturn(store::ReplicaId buddy, uint64_t generation);

  // Has the latest of their replacement times and of their end times.
  StaleLease GetStaleLease() const;

 private:
  struct Replacement {
    uint64_t generation = 0;
    StaleLease lease;
  };

  const StaleLease inherited_;
  std::map<store::ReplicaId, Replacement> replacements_;
};

}  // namespace shardnat::replication
