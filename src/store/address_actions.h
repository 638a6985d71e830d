#pragma once

// Changes to public addresses, as in actions.h. The state must have every AddressRecord, and the
// record of the tenant concerned. `now_us` is the wall-clock time since the Unix epoch.

#include <span>
#include <vector>

#include "absl/functional/function_ref.h"
#include "store/actions.h"

namespace shardnat::store {

inline constexpr uint8_t kMinAddedPrefixLength = 18;
inline constexpr uint32_t kMaxAddressesPerGroup = 1024;
inline constexpr size_t kMaxGroupCount = 128;  // Of each kind.
// Half of a router's table.
inline constexpr size_t kMaxBlockCount = 8192;
// With this many, a tenant's record still fits in a datagram.
inline constexpr size_t kMaxAddressesPerTenant = 64;

// The first step of adding `prefix`: cuts it into blocks, and gives each to a group of `kind`. The
// number of groups follows that of the shards, not that of the addresses. New groups start on the
// running, active `shards`. See PlanSliceCreation() for `seen_slices`.
absl::StatusOr<Transaction> PlanAddressAddition(const ClusterState& state, Ipv4Prefix prefix,
                                                SliceKind kind, std::span<const ShardId> shards,
                                                const SeenSlices& seen_slices = {});
// Gives `group` to `owner` if it still has the same record, and IsUnstartedGroup() is true. Unless
// `may_have_been_in_map`, which only a restore of the store allows, that counts as no reset.
absl::StatusOr<Transaction> PlanGroupReassignment(const ClusterState& state,
                                                  const SliceRecord& group, ShardId owner,
                                                  bool may_have_been_in_map);
// The second step, once the groups are protected and the blocks have routes.
absl::StatusOr<Transaction> PlanAddressActivation(const ClusterState& state, Ipv4Prefix prefix);

// The addresses that `tenant` has and has not released, drained ones too, in ascending order.
std::vector<Ipv4Address> ListAllocatedAddresses(const ClusterState& state, TenantId tenant);

// Allocates free addresses until `tenant` has `total_count`, or none if there are too few. It takes
// those that have been free for longest, because allowlists outlive an allocation.
absl::StatusOr<Transaction> PlanAllocation(const ClusterState& state, TenantId tenant,
                                           size_t total_count, uint64_t now_us);
// Allocates `address`, which must be free or `tenant`'s. It cancels a release that has not ended.
absl::StatusOr<Transaction> PlanAddressAssignment(const ClusterState& state, TenantId tenant,
                                                  Ipv4Address address, uint64_t now_us);
// Has no effect unless `address` is allocated to `tenant`.
absl::StatusOr<Transaction> PlanAddressRelease(const ClusterState& state, TenantId tenant,
                                               Ipv4Address address, uint64_t now_us);
using AddressPredicate = absl::FunctionRef<bool(Ipv4Address, const SliceRecord&)>;
// Makes `transaction` depend on a shared address that takes new flows and is not excluded. Returns
// false if there is none.
bool TryRequireSharedAddress(const ClusterState& state, AddressPredicate is_excluded,
                             Transaction& transaction);

// Drains or undrains `address`. Like a release, it fails if it would leave a tenant, or the shared
// pool, only with drained addresses.
absl::StatusOr<Transaction> PlanAddressDrain(const ClusterState& state, Ipv4Address address,
                                             bool is_drained, uint64_t now_us);

// Ends a drain or a release, on the condition that the store still has `record`. The caller must
// have established that its slice has no session on the address, and that no owner can create one.
Transaction PlanEmptyAddress(AddressRecord record);
// Replaces the tenant's home group with its sole group, if it has one, on the condition that the
// store still has `record`. The home group must have committed `record` and found no session of
// the tenant.
Transaction PlanHomeGroupDeparture(TenantRecord record);

}  // namespace shardnat::store
