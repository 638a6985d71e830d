#pragma once

// A seed is the ClusterState that a shard's previous process has saved. The store may have been
// restored from a backup and changed since, so that neither history contains the other.

#include <vector>

#include "absl/status/status.h"
#include "store/cluster_state.h"

namespace shardnat::store {

// Fails if `stored` belongs to another cluster, or has a change of the map, the slices or the
// addresses that contradicts one of `seed`. No merge of the two is then consistent.
absl::Status CheckSeed(const ClusterState& stored, const ClusterState& seed);

// Whether `stored` has a slice that was reset after `seed` was saved.
bool WasResetAfterSeed(const ClusterState& stored, const ClusterState& seed);

// Whether `record` was reset after `seed` was saved, or names a replica that has registered since.
bool WasWrittenAfterSeed(const SliceRecord& record, const ClusterState& seed);
// Whether `record`, a slice of `stored`, may have admitted flows that `seed` does not know of.
bool WasContinuedAfterSeed(const ClusterState& stored, const SliceRecord& record,
                           const ClusterState& seed);
// Whether a slice of `stored` may have admitted flows after `seed` was saved, and none still waits
// for its earlier replicas. Until then a reset slice lacks its referrals, and admits nothing.
bool HasOutlivedSeed(const ClusterState& stored, const ClusterState& seed);

// The incarnations of the members of `seed`.
std::vector<ReplicaId> ListSeedMembers(const ClusterState& seed);
// Whether at least two members of `seed`, and at least half, have since registered with
// their own seeds. They have then written back the revocations that one outdated seed lacks.
bool IsSeedConfirmed(const ClusterState& stored, const ClusterState& seed);
// Returns `seed` without the records that give access: valid tokens, allow rules, and the removals
// of deny rules.
ClusterState RemoveGrants(ClusterState seed);

// Returns the map of `seed`, in which the slices that have admitted flows under the older map of
// `stored` still hold their buckets.
placement::MapPointer MergeSeedMap(const ClusterState& stored, const ClusterState& seed);

}  // namespace shardnat::store
