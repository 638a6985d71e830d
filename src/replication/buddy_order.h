#pragma once

#include <vector>

#include "store/cluster_state.h"

namespace shardnat::replication {

// How suitable the operator's intent makes a shard for holding replicas. Greater is better.
enum class Eligibility : uint8_t {
  kNone,        // Removed or never added.
  kEvacuating,  // Only for a slice that would otherwise have no buddy and refuse new flows.
  kDraining,
  kFull,
};

Eligibility GetEligibility(const store::ClusterState& state, ShardId shard);

struct Candidate {
  store::ReplicaId replica;  // The registered incarnation.
  Eligibility eligibility = Eligibility::kNone;
  bool shares_failure_domain = false;  // With the owner.
};

// Returns the shards that can be the buddy of a slice of `owner`, best first: by eligibility, then
// those in another failure domain, then by position on a ring that alternates between the domains:
// the successor, and after it the predecessors. Each shard is the first choice of about one other,
// and a change of membership affects only its neighbors. Different values of `rotation` give
// different first choices that are equally good.
// `fallback_rotation` likewise varies the second choice, which replaces a failed first one.
std::vector<Candidate> ListBuddyCandidates(const store::ClusterState& state, ShardId owner,
                                           size_t rotation, size_t fallback_rotation = 0);

}  // namespace shardnat::replication
