#include "store/seed.h"

#include <algorithm>

#include "base/status.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::store {
namespace {

absl::Status CheckSeedMap(const placement::PlacementMap& stored,
                          const placement::PlacementMap& seed) {
  if (stored.contents().hash_key != seed.contents().hash_key) {
    return absl::FailedPreconditionError("etcd has the map of a new cluster");
  }
  const MapVersion version = std::min(stored.version(), seed.version());
  const uint64_t stored_time_ms = stored.GetCreationTimeMs(version);
  const uint64_t seed_time_ms = seed.GetCreationTimeMs(version);
  if (stored_time_ms == seed_time_ms || stored_time_ms == 0 || seed_time_ms == 0) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition("etcd has had another map with version {}", version);
}

// Whether `stored` gives the address to another tenant, with no release of the allocation in
// `seed`.
bool IsReallocated(const AddressRecord& stored, const AddressRecord& seed) {
  return seed.IsAllocated() && stored.generation > seed.generation && stored.GetTenant() &&
         stored.GetTenant() != seed.GetTenant() &&
         stored.allocations.size() < kMaxAllocationHistorySize &&
         std::ranges::count(stored.allocations, seed.allocations.back().start_time_us,
                            &Allocation::start_time_us) == 0;
}

bool HasLaterReset(const SliceRecord& stored, const ClusterState& seed) {
  const SliceRecord* known = seed.slices.Find(stored.id);
  return known != nullptr && stored.reset_count > 0 && stored.initial_epoch > known->initial_epoch;
}

}  // namespace

absl::Status CheckSeed(const ClusterState& stored, const ClusterState& seed) {
  if (stored.map && seed.map) RETURN_IF_ERROR(CheckSeedMap(*stored.map, *seed.map));
  for (const auto& [id, slice] : seed.slices) {
    const SliceRecord* other = stored.slices.Find(id);
    if (other == nullptr || (other->prefix == slice.prefix && other->kind == slice.kind)) continue;
    return MakeFailedPrecondition("etcd has {} instead of {} as slice {}", ToString(other->prefix),
                                  ToString(slice.prefix), ToNumber(id));
  }
  const std::span<const AddressBlock> stored_blocks = GetAddressBlocks(stored);
  const std::span<const AddressBlock> seed_blocks = GetAddressBlocks(seed);
  if (!std::ranges::includes(stored_blocks, seed_blocks) &&
      !std::ranges::includes(seed_blocks, stored_blocks)) {
    return absl::FailedPreconditionError("etcd has other added addresses");
  }
  for (const auto& [id, address] : seed.addresses) {
    const AddressRecord* other = stored.addresses.Find(id);
    if (other == nullptr || !IsReallocated(*other, address)) continue;
    return MakeFailedPrecondition("etcd has allocated {} to another tenant",
                                  ToString(ToAddress(id)));
  }
  return absl::OkStatus();
}

bool WasResetAfterSeed(const ClusterState& stored, const ClusterState& seed) {
  return std::any_of(stored.slices.begin(), stored.slices.end(),
                     [&](const auto& entry) { return HasLaterReset(entry.second, seed); });
}

bool WasReopenedAfterSeed(const ClusterState& stored, const ClusterState& seed) {
  return std::any_of(stored.slices.begin(), stored.slices.end(), [&](const auto& entry) {
    return HasLaterReset(entry.second, seed) && !MayHaveLostFlows(stored, entry.second);
  });
}

bool WasWrittenAfterSeed(const SliceRecord& record, const ClusterState& seed) {
  const auto is_later = [&](ReplicaId replica) {
    const ShardRegistration* registration = seed.registrations.Find(replica.shard);
    return registration == nullptr || registration->incarnation < replica.incarnation;
  };
  return is_later(record.owner) || (record.buddy && is_later(*record.buddy));
}

}  // namespace shardnat::store
