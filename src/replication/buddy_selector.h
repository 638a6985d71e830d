#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <vector>

#include "replication/buddy_order.h"
#include "replication/environment.h"
#include "replication/peer_history.h"

namespace shardnat::replication {

// Chooses an owner's next learner, from the order of candidates and the state of the links to them.
class BuddySelector {
 public:
  struct Requirement {
    Eligibility min_eligibility = Eligibility::kFull;
    bool allows_degraded_link = false;
    bool allows_congested_peer = false;
    Duration retry_delay{};  // Since the candidate's last failed attempt.
    // Each second of a search has another sample of this size, spread over all candidates.
    size_t max_candidate_count = SIZE_MAX;
  };

  // `record` is a reference to the replica's newest record.
  BuddySelector(Context& context, const store::SliceRecord& record, PeerHistory& history);

  void HandleClusterChange();

  // Returns the best reachable candidate other than the buddy. The number of candidates that it
  // tries doubles with each candidate_timeout since `search_start`, so dead ones cost little time.
  std::optional<store::ReplicaId> FindReplacement(Time now, Time search_start,
                                                  const Requirement& requirement);

  // Whether `replica` is the current process of the slice's native shard, and that is active.
  bool IsNativeReplica(std::optional<store::ReplicaId> replica) const {
    return replica && replica == native_replica_;
  }
  bool IsInOwnDomain(ShardId shard) const { return shards_in_own_domain_.contains(shard); }

  // The two methods below time the hold-down, so they must be called regularly.

  // Returns the slice's native shard if it is active, reachable and past any hold-down.
  std::optional<store::ReplicaId> FindFailbackTarget(Time now, bool has_hold_down);
  // Returns a candidate that ranks above the buddy and is past its hold-down. The first choice has
  // no hold-down unless it has failed before.
  std::optional<store::ReplicaId> FindBetterBuddy(Time now);

  // While the buddy is in the owner's failure domain, returns a healthy candidate in another one:
  // `learner` if it qualifies, so that no snapshot is abandoned. No hold-down applies, because a
  // flapping buddy only delays new flows, whereas the domain's loss would end every session.
  std::optional<store::ReplicaId> FindBuddyInOtherDomain(
      Time now, Duration retry_delay, std::optional<store::ReplicaId> learner) const;

 private:
  void ListCandidates();
  bool IsHealthy(store::ReplicaId replica) const;
  bool HasPassedHoldDown(Time now, store::ReplicaId replica);

  Context& context_;
  const store::SliceRecord& record_;
  PeerHistory& history_;

  std::vector<Candidate> candidates_;
  std::optional<store::ReplicaId> native_replica_;
  std::set<ShardId> shards_in_own_domain_;
  // The inputs from which the three members above were computed.
  store::RecordTable<store::ShardRegistration> registrations_;
  store::RecordTable<store::ShardIntent> intents_;
};

}  // namespace shardnat::replication
