#pragma once

// A seed is the ClusterState that a shard's previous process has saved. The store may have been
// restored from a backup and changed since, so that neither history contains the other.

#include "absl/status/status.h"
#include "store/cluster_state.h"

namespace shardnat::store {

// Fails if `stored` belongs to another cluster, or has a change of the map, the slices or the
// addresses that contradicts one of `seed`. No merge of the two is then consistent.
absl::Status CheckSeed(const ClusterState& stored, const ClusterState& seed);

// Whether `stored` has a slice that was reset after `seed` was saved.
bool WasResetAfterSeed(const ClusterState& stored, const ClusterState& seed);
// Whether an operator has also reopened such a slice.
bool WasReopenedAfterSeed(const ClusterState& stored, const ClusterState& seed);

// Whether `record` names a replica that has registered after `seed` was saved.
bool WasWrittenAfterSeed(const SliceRecord& record, const ClusterState& seed);

}  // namespace shardnat::store
