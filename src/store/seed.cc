#include "store/seed.h"

#include <algorithm>
#include <functional>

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

template <typename Record, typename Predicate>
RecordTable<Record> SelectRecords(const RecordTable<Record>& table, const Predicate& is_selected) {
  std::vector<Record> records;
  for (const auto& [id, record] : table) {
    if (is_selected(record)) records.push_back(record);
  }
  RecordTable<Record> selection;
  selection.Put(std::move(records));
  return selection;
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

bool WasWrittenAfterSeed(const SliceRecord& record, const ClusterState& seed) {
  const auto is_later = [&](ReplicaId replica) {
    const ShardRegistration* registration = seed.registrations.Find(replica.shard);
    return registration == nullptr || registration->incarnation < replica.incarnation;
  };
  return is_later(record.owner) || (record.buddy && is_later(*record.buddy)) ||
         HasLaterReset(record, seed);
}

bool WasContinuedAfterSeed(const ClusterState& stored, const SliceRecord& record,
                           const ClusterState& seed) {
  const SliceRecord* known = seed.slices.Find(record.id);
  return (WasWrittenAfterSeed(record, seed) || (known != nullptr && IsNewer(record, *known))) &&
         !record.removed && !MayHaveLostFlows(stored, record);
}

bool HasOutlivedSeed(const ClusterState& stored, const ClusterState& seed) {
  bool has_continued = false;
  for (const auto& [id, record] : stored.slices) {
    if (record.removed || !stored.map || stored.map->FindSlice(id) == nullptr) continue;
    if (!WasWrittenAfterSeed(record, seed)) return false;
    has_continued |= WasContinuedAfterSeed(stored, record, seed);
  }
  return has_continued;
}

std::vector<ReplicaId> ListSeedMembers(const ClusterState& seed) {
  std::vector<ReplicaId> members;
  for (const auto& [id, registration] : seed.registrations) {
    if (GetMembership(seed, id) != Membership::kRemoved)
      members.push_back({id, registration.incarnation});
  }
  return members;
}

bool IsSeedConfirmed(const ClusterState& stored, const ClusterState& seed) {
  const std::vector<ReplicaId> members = ListSeedMembers(seed);
  const size_t count = std::ranges::count_if(members, [&](ReplicaId member) {
    const ShardRegistration* current = stored.registrations.Find(member.shard);
    return current != nullptr && current->seed_incarnation == member.incarnation &&
           (current->incarnation > member.incarnation ||
            current->restart_count > seed.registrations.Find(member.shard)->restart_count);
  });
  return count >= 2 && 2 * count >= members.size();
}

ClusterState RemoveGrants(ClusterState seed) {
  seed.tokens = SelectRecords(seed.tokens, std::mem_fn(&TokenRecord::is_revoked));
  seed.rules = SelectRecords(
      seed.rules, [](const RuleRecord& rule) { return rule.is_denied != rule.is_removed; });
  return seed;
}

placement::MapPointer MergeSeedMap(const ClusterState& stored, const ClusterState& seed) {
  if (!stored.map || stored.map->bucket_count() != seed.map->bucket_count()) return seed.map;
  placement::PlacementMap::Contents contents = seed.map->contents();
  const auto continued_slices = SelectRecords(stored.slices, [&](const SliceRecord& record) {
    return seed.map->FindSlice(record.id) != nullptr && WasContinuedAfterSeed(stored, record, seed);
  });
  std::vector<placement::Holding>& holdings = contents.holdings;
  const auto add_holding = [&](placement::Holding holding) {
    if (continued_slices.Find(holding.slice) && contents.homes[holding.bucket] != holding.slice)
      holdings.push_back(holding);
  };
  for (placement::Bucket bucket = 0; bucket < contents.homes.size(); ++bucket) {
    add_holding({bucket, stored.map->GetHome(bucket)});
  }
  std::ranges::for_each(stored.map->contents().holdings, add_holding);
  std::ranges::sort(holdings);
  holdings.erase(std::unique(holdings.begin(), holdings.end()), holdings.end());
  // It fails if a bucket would exceed kMaxPreviousHolderCount.
  return placement::PlacementMap::Create(std::move(contents)).value_or(seed.map);
}

}  // namespace shardnat::store
