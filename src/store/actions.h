#pragma once

// Changes to the cluster, as pure functions from a ClusterState to the transaction that makes the
// change. If it is rejected or its outcome is unknown, plan again from a fresh state: every action
// is idempotent, and returns a transaction without writes if there is nothing left to do.

#include <set>
#include <span>

#include "base/random.h"
#include "store/cluster_state.h"

namespace shardnat::store {

inline constexpr int kDefaultSliceCount = 4;

// Registers a starting shard. Raises `registration.incarnation`, for which the caller proposes the
// wall-clock time in microseconds, above every incarnation of the shard that `state` names. Fails
// if the shard is a member with another prefix.
absl::StatusOr<Transaction> PlanRegistration(const ClusterState& state,
                                             ShardRegistration& registration);
// The same for a process that continues from the tables of `registration.incarnation`. It ends that
// incarnation's evacuation, and fails if a later one has registered.
absl::StatusOr<Transaction> PlanResumption(const ClusterState& state,
                                           ShardRegistration registration);

// Slices that some node has seen in a placement map.
using SeenSlices = std::set<std::pair<Ipv4Prefix, SliceId>>;

// Shared, dedicated and native ones together. After failures, one shard may have to hold them all.
inline constexpr uint64_t kMaxClusterAddressCount = 1 << 17;

// Cuts `prefix` into the records of `count` new slices with the next free ids, without owners.
// `count` is a power of two. Fails if an address is in use, or beyond kMaxClusterAddressCount. The
// slices inherit lost flows if the store lacks a slice of `prefix` which `seen_slices` or a shard's
// disk has.
absl::StatusOr<std::vector<SliceRecord>> MakeSliceRecords(const ClusterState& state,
                                                          Ipv4Prefix prefix, uint32_t count,
                                                          const SeenSlices& seen_slices);

// The first step of adding a registered shard: makes it a member, and splits its prefix into
// `slice_count` slices (a power of two; fewer if there are fewer addresses) that it owns.
// `seen_slices` must have been read before `state`.
absl::StatusOr<Transaction> PlanSliceCreation(const ClusterState& state, ShardId shard,
                                              int slice_count = kDefaultSliceCount,
                                              const SeenSlices& seen_slices = {});

// The second step, once the slices are protected: gives the slices of `shards` their buckets.
// `random` and `bucket_count` matter only for the cluster's first map.
absl::StatusOr<Transaction> PlanPlacement(const ClusterState& state,
                                          std::span<const ShardId> shards, Random& random,
                                          uint32_t bucket_count = placement::kDefaultBucketCount);

// Fails if fewer than two active shards would remain, because a slice needs an owner and a buddy.
absl::StatusOr<Transaction> PlanDrain(const ClusterState& state, ShardId shard);
// Also cancels an evacuation.
absl::StatusOr<Transaction> PlanUndrain(const ClusterState& state, ShardId shard);
// Asks the shard's registered incarnation to hand over all its replicas.
absl::StatusOr<Transaction> PlanEvacuation(const ClusterState& state, ShardId shard);
// The same for a shard that is about to exit. One other member that is not evacuating suffices.
absl::StatusOr<Transaction> PlanShutdown(const ClusterState& state, ShardId shard);
// Withdraws the shard's prefix from the cluster. Fails unless the shard is drained or
// `discard_sessions` is set.
absl::StatusOr<Transaction> PlanRemoval(const ClusterState& state, ShardId shard,
                                        bool discard_sessions = false);

// The operator's statement that both replicas of `slice` are gone: `new_owner` restarts it empty.
absl::StatusOr<Transaction> PlanSliceReset(const ClusterState& state, SliceId slice,
                                           ShardId new_owner);

// The operator's statement that the flows which `slice` lost before `initial_epoch` have ended.
absl::StatusOr<Transaction> PlanSliceReopening(const ClusterState& state, SliceId slice,
                                               Epoch initial_epoch);

// Replaces all of the tenant's overrides.
Transaction PlanTenantSettings(const ClusterState& state, TenantId tenant,
                               const TenantSettings& settings);

// Removes `slice` from the previous holders of `buckets`, on the condition that the stored map is
// still state.map. The caller must have established under that version that it has no session
// there.
Transaction PlanRelease(const ClusterState& state, SliceId slice,
                        std::span<const placement::Bucket> buckets);

}  // namespace shardnat::store
