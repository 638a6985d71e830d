#pragma once

// Facts that follow from a ClusterState.

#include <vector>

#include "store/cluster_state.h"

namespace shardnat::store {

// kRemoved also for a shard that was never added.
Membership GetMembership(const ClusterState& state, ShardId shard);

// Whether the shard's registered incarnation has been asked to hand over its replicas.
bool IsEvacuating(const ClusterState& state, ShardId shard);

// The members other than `shard` that are not evacuating, in the order of their ids.
std::vector<ShardId> ListOtherAvailableShards(const ClusterState& state, ShardId shard,
                                              bool includes_draining);

// The slices of the shard's prefix, without removed ones.
std::vector<SliceRecord> GetNativeSlices(const ClusterState& state, ShardId shard);

// Whether `slice` has a positive weight or is a previous holder of a bucket. If not, it has no
// session and can get none.
bool HoldsBuckets(const ClusterState& state, SliceId slice);

// Whether `slice` is a group whose addition has stopped before its first buddy. It has no session,
// and gets none until the addition is repeated.
bool IsUnstartedGroup(const ClusterState& state, const SliceRecord& slice);

// Whether flows may have lost sessions on the addresses of `slice` before its initial epoch, and no
// operator has declared them ended.
bool MayHaveLostFlows(const ClusterState& state, const SliceRecord& slice);

// The greatest ShardRegistration::lost_timeout.
Duration GetLostTimeout(const ClusterState& state);

// Whether HoldsBuckets() is true for any native slice of the shard.
bool IsPrefixInUse(const ClusterState& state, ShardId shard);

// Whether any slice record names the shard as owner or buddy.
bool HoldsReplicas(const ClusterState& state, ShardId shard);

// Whether the shard is draining, its native slices hold no bucket, and it holds no replica.
bool IsDrained(const ClusterState& state, ShardId shard);

}  // namespace shardnat::store
