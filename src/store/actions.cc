#include "store/actions.h"

#include <algorithm>
#include <bit>
#include <limits>

#include "base/status.h"
#include "placement/maglev.h"
#include "store/address_actions.h"
#include "store/address_queries.h"
#include "store/keys.h"
#include "store/queries.h"

namespace shardnat::store {
namespace {

using placement::SliceEntry;

// etcd's default limit is 128 operations in a transaction.
constexpr int kMaxSliceCount = 64;

template <typename Record>
Revision GetRevision(const Record* record) {
  return record == nullptr ? 0 : record->revision;
}

absl::StatusOr<const ShardRegistration*> FindRegistration(const ClusterState& state,
                                                          ShardId shard) {
  const ShardRegistration* registration = state.registrations.Find(shard);
  if (registration != nullptr) return registration;
  return MakeError(absl::StatusCode::kNotFound,
                   "{} is not registered; start it with `shardnat shard run` first",
                   ToString(shard));
}

absl::StatusOr<const ShardRegistration*> FindMember(const ClusterState& state, ShardId shard) {
  if (GetMembership(state, shard) == Membership::kRemoved) {
    return MakeError(absl::StatusCode::kNotFound, "{} is not a member of the cluster",
                     ToString(shard));
  }
  return FindRegistration(state, shard);
}

// Writes the shard's intent if `modify` changes it.
template <typename Modifier>
void UpdateIntent(const ClusterState& state, ShardId shard, Transaction& transaction,
                  const Modifier& modify) {
  const ShardIntent* current = state.intents.Find(shard);
  ShardIntent intent = current == nullptr ? ShardIntent{.id = shard} : *current;
  modify(intent);
  if (current != nullptr && intent == *current) return;
  intent.generation = std::max(intent.generation + 1, state.read_time_ms);
  AddCompareAndSwap(transaction, intent, intent.revision);
}

void ActivateIntent(ShardIntent& intent) {
  intent.membership = Membership::kActive;
  intent.evacuated_incarnation = 0;
}

void AddEvacuation(const ClusterState& state, const ShardRegistration& registration,
                   Transaction& transaction) {
  UpdateIntent(state, registration.id, transaction, [&](ShardIntent& intent) {
    intent.evacuated_incarnation = registration.incarnation;
  });
}

// Fails unless two shards other than `shard` can hold replicas. The added conditions keep two
// concurrent changes from each relying on the shard that the other takes away.
absl::Status RequireTwoOtherShards(const ClusterState& state, ShardId shard,
                                   Transaction& transaction) {
  int count = 0;
  for (const ShardId id : ListOtherAvailableShards(state, shard, /*includes_draining=*/false)) {
    transaction.conditions.push_back({GetIntentKey(id), state.intents.Find(id)->revision});
    if (++count == 2) return absl::OkStatus();
  }
  return MakeFailedPrecondition(
      "without {} the number of active shards would be {}, and every slice needs an owner and a "
      "buddy; add or undrain a shard first",
      ToString(shard), count);
}

// Edits the slices and weights of the placement map.
class MapChange {
 public:
  explicit MapChange(const ClusterState& state) : state_(state) {
    if (state.map) entries_ = state.map->contents().slices;
  }

  void EraseShard(ShardId shard) {
    for (const SliceRecord& slice : GetNativeSlices(state_, shard)) {
      std::erase_if(entries_, [&](const SliceEntry& entry) { return entry.id == slice.id; });
    }
  }

  void SetShard(ShardId shard, Membership membership) {
    EraseShard(shard);
    for (const SliceRecord& slice : GetNativeSlices(state_, shard)) {
      const uint32_t weight =
          membership == Membership::kActive ? slice.prefix.GetAddressCount() : 0;
      entries_.push_back({slice.id, slice.prefix, weight});
    }
    std::ranges::sort(entries_, {}, &SliceEntry::id);
  }

  const std::vector<SliceEntry>& entries() const { return entries_; }

  // Writes the next version if there is a map and the entries have changed.
  absl::Status AddTo(Transaction& transaction) const {
    if (!state_.map || entries_ == state_.map->contents().slices) {
      transaction.conditions.push_back({std::string(kMapKey), state_.map_revision});
      return absl::OkStatus();
    }
    ASSIGN_OR_RETURN(const auto map,
                     placement::CreateNextMap(*state_.map, entries_, state_.read_time_ms));
    AddCompareAndSwap(transaction, *map, state_.map_revision);
    return absl::OkStatus();
  }

 private:
  const ClusterState& state_;
  std::vector<SliceEntry> entries_;
};

struct SliceVersion {
  Epoch epoch = 1;
  uint64_t generation = 1;
};

// Exceeds the version of every earlier slice with an address in `prefix`, whose routes may remain.
// Routers rank routes by epoch, and a BGP fabric by generation.
absl::StatusOr<SliceVersion> GetInitialVersion(const ClusterState& state, Ipv4Prefix prefix) {
  for (const AddressBlock& block : GetAddressBlocks(state)) {
    if (!block.prefix.Overlaps(prefix)) continue;
    return MakeFailedPrecondition("prefix {} overlaps the added addresses {}", ToString(prefix),
                                  ToString(block.prefix));
  }
  SliceVersion version;
  for (const auto& [id, slice] : state.slices) {
    if (!slice.prefix.Overlaps(prefix)) continue;
    if (!slice.removed) {
      return MakeFailedPrecondition("prefix {} overlaps slice {} of {}", ToString(prefix),
                                    ToString(slice.prefix), ToString(slice.native_shard));
    }
    version.epoch = std::max(version.epoch, slice.epoch + 1);
    version.generation = std::max(version.generation, slice.generation + 1);
  }
  return version;
}

uint64_t CountAddresses(const ClusterState& state) {
  uint64_t count = 0;
  for (const AddressBlock& block : GetAddressBlocks(state)) count += block.prefix.GetAddressCount();
  for (const auto& [id, slice] : state.slices) {
    if (!slice.removed && !slice.IsGroup()) count += slice.prefix.GetAddressCount();
  }
  return count;
}

// Returns the highest epoch of a lost slice in `prefix` that any shard has registered, or 0.
Epoch GetLostEpoch(const ClusterState& state, Ipv4Prefix prefix) {
  Epoch lost_epoch = 0;
  for (const auto& [id, registration] : state.registrations) {
    for (const auto& [lost_prefix, epoch] : registration.lost_slices) {
      if (lost_prefix.Overlaps(prefix)) lost_epoch = std::max(lost_epoch, epoch);
    }
  }
  return lost_epoch;
}

// The store deletes no record, so it lacks one only if it has lost data.
bool LacksSeenSlice(const ClusterState& state, Ipv4Prefix prefix, const SeenSlices& seen_slices) {
  return std::ranges::any_of(seen_slices, [&](const auto& seen) {
    const SliceRecord* record = state.slices.Find(seen.second);
    return seen.first.Overlaps(prefix) &&
           (record == nullptr || std::ranges::count(ListPrefixes(state, *record), seen.first) == 0);
  });
}

// Gives the new `record` what the last slice with each of its addresses has left.
void InheritFromRemovedSlices(const ClusterState& state, SliceRecord& record) {
  std::vector<const SliceRecord*> predecessors;
  for (const auto& [id, slice] : state.slices) {
    if (!slice.prefix.Overlaps(record.prefix)) continue;
    std::erase_if(predecessors, [later = slice.prefix](const SliceRecord* earlier) {
      return later.Overlaps(earlier->prefix) && later.length <= earlier->prefix.length;
    });
    predecessors.push_back(&slice);
  }
  for (const SliceRecord* slice : predecessors) {
    for (const FormerReplica& entry : slice->former_replicas) AddFormerReplica(record, entry);
    if (!slice->inherits_lost_flows) continue;
    record.inherits_lost_flows = true;
    AddLostReplicas(record, *slice, slice->generation);
  }
}

void SetFirstLocalIncarnation(const ShardRegistration* previous, ShardRegistration& registration) {
  const bool is_same_machine = previous != nullptr && registration.SharesMachineWith(*previous);
  registration.lost_local_incarnations =
      is_same_machine ? previous->lost_local_incarnations : IncarnationRange();
  registration.first_local_incarnation =
      is_same_machine ? previous->first_local_incarnation : registration.incarnation;
}

absl::StatusOr<const SliceRecord*> FindSlice(const ClusterState& state, SliceId slice) {
  const SliceRecord* record = state.slices.Find(slice);
  if (record != nullptr && !record->removed) return record;
  return MakeError(absl::StatusCode::kNotFound, "slice {} does not exist", ToNumber(slice));
}

}  // namespace

absl::StatusOr<Transaction> PlanRegistration(const ClusterState& state,
                                             ShardRegistration& registration) {
  const ShardRegistration* previous = state.registrations.Find(registration.id);
  if (previous != nullptr && previous->prefix != registration.prefix &&
      GetMembership(state, registration.id) != Membership::kRemoved) {
    return MakeFailedPrecondition(
        "{} is a member with prefix {}; drain and remove it before changing its prefix to {}",
        ToString(registration.id), ToString(previous->prefix), ToString(registration.prefix));
  }
  const auto exceed_incarnation = [&](ReplicaId replica) {
    if (replica.shard != registration.id) return;
    registration.incarnation = std::max(registration.incarnation, replica.incarnation + 1);
  };
  if (previous != nullptr) {
    exceed_incarnation({previous->id, previous->incarnation});
    registration.lost_timeout = std::max(registration.lost_timeout, previous->lost_timeout);
  }
  for (const auto& [id, slice] : state.slices) {
    exceed_incarnation(slice.owner);
    if (slice.buddy) exceed_incarnation(*slice.buddy);
    for (const FormerReplica& entry : slice.former_replicas) exceed_incarnation(entry.replica);
  }
  SetFirstLocalIncarnation(previous, registration);
  Transaction transaction;
  AddCompareAndSwap(transaction, registration, GetRevision(previous));
  return transaction;
}

absl::StatusOr<std::vector<SliceRecord>> MakeSliceRecords(const ClusterState& state,
                                                          Ipv4Prefix prefix, uint32_t count,
                                                          const SeenSlices& seen_slices) {
  ASSIGN_OR_RETURN(SliceVersion version, GetInitialVersion(state, prefix));
  if (const uint64_t total = CountAddresses(state) + prefix.GetAddressCount();
      total > kMaxClusterAddressCount) {
    return MakeFailedPrecondition("with {} the cluster would have {} addresses; the limit is {}",
                                  ToString(prefix), total, kMaxClusterAddressCount);
  }
  Epoch lost_epoch = GetLostEpoch(state, prefix);
  if (LacksSeenSlice(state, prefix, seen_slices)) lost_epoch = std::max(lost_epoch, version.epoch);
  // The store has then lost the prefix's last slices, whose flows may be live.
  const bool has_lost_slices = lost_epoch >= version.epoch;
  if (has_lost_slices) version.epoch = lost_epoch + 1;
  // Two concurrent creations choose the same first id, so only one applies.
  const uint32_t first_id =
      state.slices.size() == 0 ? 0 : ToNumber(std::prev(state.slices.end())->first) + 1;
  if (first_id + count > std::numeric_limits<uint16_t>::max()) {
    return MakeFailedPrecondition("the cluster has used all {} slice ids", first_id);
  }
  SliceRecord record{
      .prefix = {prefix.base, static_cast<uint8_t>(prefix.length + std::countr_zero(count))},
      .generation = version.generation,
      .epoch = version.epoch,
      .initial_epoch = version.epoch,
      .inherits_lost_flows = has_lost_slices};
  std::vector<SliceRecord> records;
  for (uint32_t index = 0; index < count; ++index) {
    record.id = static_cast<SliceId>(first_id + index);
    InheritFromRemovedSlices(state, records.emplace_back(record));
    record.prefix.base.value += record.prefix.GetAddressCount();
  }
  return records;
}

absl::StatusOr<Transaction> PlanResumption(const ClusterState& state,
                                           ShardRegistration registration) {
  const ShardRegistration* previous = state.registrations.Find(registration.id);
  if (previous != nullptr && previous->incarnation > registration.incarnation) {
    return MakeFailedPrecondition("a newer process has registered as {}",
                                  ToString(registration.id));
  }
  if (previous != nullptr)
    registration.lost_timeout = std::max(registration.lost_timeout, previous->lost_timeout);
  SetFirstLocalIncarnation(previous, registration);
  Transaction transaction;
  AddCompareAndSwap(transaction, registration, GetRevision(previous));
  const ShardIntent* intent = state.intents.Find(registration.id);
  if (intent != nullptr && intent->evacuated_incarnation == registration.incarnation) {
    UpdateIntent(state, registration.id, transaction,
                 [](ShardIntent& updated) { updated.evacuated_incarnation = 0; });
  }
  return transaction;
}

absl::StatusOr<Transaction> PlanSliceCreation(const ClusterState& state, ShardId shard,
                                              int slice_count, const SeenSlices& seen_slices) {
  if (slice_count < 1 || slice_count > kMaxSliceCount ||
      !std::has_single_bit<uint32_t>(slice_count)) {
    return MakeInvalidArgument("slice count {} is not a power of two from 1 to {}", slice_count,
                               kMaxSliceCount);
  }
  ASSIGN_OR_RETURN(const ShardRegistration* registration, FindRegistration(state, shard));
  Transaction transaction;
  if (GetMembership(state, shard) != Membership::kRemoved) return transaction;

  const Ipv4Prefix prefix = registration->prefix;
  const uint32_t count = std::min<uint64_t>(slice_count, prefix.GetAddressCount());
  ASSIGN_OR_RETURN(std::vector<SliceRecord> records,
                   MakeSliceRecords(state, prefix, count, seen_slices));
  for (SliceRecord& record : records) {
    record.native_shard = shard;
    record.owner = {shard, registration->incarnation};
    AddCompareAndSwap(transaction, record, 0);
  }
  transaction.conditions.push_back({GetAddressPoolKey(), GetAddressPoolRevision(state)});
  transaction.conditions.push_back({GetRegistrationKey(shard), registration->revision});
  UpdateIntent(state, shard, transaction, ActivateIntent);
  return transaction;
}

absl::StatusOr<Transaction> PlanPlacement(const ClusterState& state,
                                          std::span<const ShardId> shards, Random& random,
                                          uint32_t bucket_count) {
  MapChange change(state);
  for (const ShardId shard : shards) {
    RETURN_IF_ERROR(FindMember(state, shard).status());
    change.SetShard(shard, GetMembership(state, shard));
  }
  Transaction transaction;
  if (state.map) {
    RETURN_IF_ERROR(change.AddTo(transaction));
    return transaction;
  }
  placement::BucketHashKey hash_key;
  random.FillBytes(hash_key);
  ASSIGN_OR_RETURN(const auto map,
                   placement::CreateFirstMap(change.entries(), hash_key, bucket_count));
  AddCompareAndSwap(transaction, *map, 0);
  return transaction;
}

absl::StatusOr<Transaction> PlanDrain(const ClusterState& state, ShardId shard) {
  RETURN_IF_ERROR(FindMember(state, shard).status());
  Transaction transaction;
  if (GetMembership(state, shard) == Membership::kActive) {
    RETURN_IF_ERROR(RequireTwoOtherShards(state, shard, transaction));
    const auto is_native = [&](Ipv4Address, const SliceRecord& slice) {
      return slice.native_shard == shard && !slice.IsGroup();
    };
    if (state.map && !TryRequireSharedAddress(state, is_native, transaction)) {
      return MakeFailedPrecondition(
          "{} has the last shared addresses that take new flows; add or undrain another one first",
          ToString(shard));
    }
  }
  UpdateIntent(state, shard, transaction,
               [](ShardIntent& intent) { intent.membership = Membership::kDraining; });
  MapChange change(state);
  change.SetShard(shard, Membership::kDraining);
  RETURN_IF_ERROR(change.AddTo(transaction));
  return transaction;
}

absl::StatusOr<Transaction> PlanUndrain(const ClusterState& state, ShardId shard) {
  RETURN_IF_ERROR(FindMember(state, shard).status());
  Transaction transaction;
  UpdateIntent(state, shard, transaction, ActivateIntent);
  MapChange change(state);
  change.SetShard(shard, Membership::kActive);
  RETURN_IF_ERROR(change.AddTo(transaction));
  return transaction;
}

absl::StatusOr<Transaction> PlanEvacuation(const ClusterState& state, ShardId shard) {
  ASSIGN_OR_RETURN(const ShardRegistration* registration, FindMember(state, shard));
  Transaction transaction;
  if (IsEvacuating(state, shard)) return transaction;
  RETURN_IF_ERROR(RequireTwoOtherShards(state, shard, transaction));
  AddEvacuation(state, *registration, transaction);
  return transaction;
}

absl::StatusOr<Transaction> PlanShutdown(const ClusterState& state, ShardId shard) {
  ASSIGN_OR_RETURN(const ShardRegistration* registration, FindMember(state, shard));
  Transaction transaction;
  if (IsEvacuating(state, shard)) return transaction;
  const auto others = ListOtherAvailableShards(state, shard, /*includes_draining=*/true);
  if (others.empty()) {
    return MakeFailedPrecondition(
        "every other shard has stopped or is evacuating, so {} keeps its sessions until one starts",
        ToString(shard));
  }
  // Of two shards that stop together, only one can rely on the other.
  transaction.conditions.push_back(
      {GetIntentKey(others.front()), state.intents.Find(others.front())->revision});
  AddEvacuation(state, *registration, transaction);
  return transaction;
}

absl::StatusOr<Transaction> PlanRemoval(const ClusterState& state, ShardId shard,
                                        bool discard_sessions) {
  RETURN_IF_ERROR(FindRegistration(state, shard).status());
  Transaction transaction;
  // A shard that was never added needs the intent too, so that commands stop calling it.
  const bool is_member = GetMembership(state, shard) != Membership::kRemoved;
  if (is_member && !discard_sessions && !IsDrained(state, shard)) {
    return MakeFailedPrecondition(
        "removing {0} would lose sessions, because it is not drained; run `shardnat shard drain "
        "{0} --wait` first",
        ToString(shard));
  }
  if (GetMembership(state, shard) == Membership::kActive) {
    RETURN_IF_ERROR(RequireTwoOtherShards(state, shard, transaction));
  }
  UpdateIntent(state, shard, transaction,
               [](ShardIntent& intent) { intent.membership = Membership::kRemoved; });
  for (SliceRecord& slice : GetNativeSlices(state, shard)) {
    ++slice.generation;
    slice.removed = true;
    slice.inherits_lost_flows = HoldsBuckets(state, slice.id) || MayHaveLostFlows(state, slice);
    AddCompareAndSwap(transaction, slice, slice.revision);
  }
  MapChange change(state);
  change.EraseShard(shard);
  RETURN_IF_ERROR(change.AddTo(transaction));
  return transaction;
}

absl::StatusOr<Transaction> PlanSliceReset(const ClusterState& state, SliceId slice,
                                           ShardId new_owner) {
  ASSIGN_OR_RETURN(const SliceRecord* record, FindSlice(state, slice));
  ASSIGN_OR_RETURN(const ShardRegistration* registration, FindMember(state, new_owner));
  const ReplicaId owner{new_owner, registration->incarnation};
  Transaction transaction;
  // A replica that the record names is not gone: an earlier attempt has applied.
  if (record->owner == owner || (record->buddy == owner && record->HasWholeBuddy())) {
    return transaction;
  }
  AddCompareAndSwap(transaction, MakeResetRecord(*record, owner), record->revision);
  return transaction;
}

absl::StatusOr<Transaction> PlanSliceReopening(const ClusterState& state, SliceId slice,
                                               Epoch initial_epoch) {
  ASSIGN_OR_RETURN(const SliceRecord* record, FindSlice(state, slice));
  Transaction transaction;
  UpdateIntent(state, record->native_shard, transaction, [&](ShardIntent& intent) {
    Epoch& reopened_epoch = intent.reopened_epochs[slice];
    reopened_epoch = std::max(reopened_epoch, initial_epoch);
  });
  return transaction;
}

Transaction PlanTenantSettings(const ClusterState& state, TenantId tenant,
                               const TenantSettings& settings) {
  const TenantRecord* current = state.tenants.Find(tenant);
  TenantRecord record = current == nullptr ? TenantRecord{.id = tenant} : *current;
  Transaction transaction;
  if (record.settings == settings) return transaction;
  record.generation = std::max(record.generation + 1, state.read_time_ms);
  record.settings = settings;
  AddCompareAndSwap(transaction, record, record.revision);
  return transaction;
}

Transaction PlanRelease(const ClusterState& state, SliceId slice,
                        std::span<const placement::Bucket> buckets) {
  const ReleaseRecord* current = state.releases.Find(slice);
  absl::btree_set<placement::Bucket> released(buckets.begin(), buckets.end());
  if (current != nullptr && current->map_version == state.map->version()) {
    released.insert(current->buckets.begin(), current->buckets.end());
  }
  Transaction transaction{.conditions = {{std::string(kMapKey), state.map_revision}}};
  const ReleaseRecord record{slice, state.map->version(), {released.begin(), released.end()}};
  AddCompareAndSwap(transaction, record, GetRevision(current));
  return transaction;
}

}  // namespace shardnat::store
