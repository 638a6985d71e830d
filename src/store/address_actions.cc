#include "store/address_actions.h"

#include <algorithm>
#include <bit>
#include <map>
#include <set>
#include <tuple>

#include "base/status.h"
#include "placement/maglev.h"
#include "store/address_queries.h"
#include "store/keys.h"
#include "store/queries.h"

namespace shardnat::store {
namespace {

// A new group takes three of the 128 operations of a transaction.
constexpr size_t kMaxBlocksPerAddition = 32;
// Each block is a route.
constexpr size_t kMinBlockSize = 4;

bool IsAdded(const ClusterState& state, Ipv4Prefix prefix, SliceKind kind) {
  uint64_t count = 0;
  for (const AddressBlock& block : GetAddressBlocks(state)) {
    const SliceRecord* group = state.slices.Find(block.group);
    if (!block.prefix.Overlaps(prefix) || group == nullptr || group->kind != kind) continue;
    count += std::min(block.prefix.GetAddressCount(), prefix.GetAddressCount());
  }
  return count == prefix.GetAddressCount();
}

// A shared group carries as much traffic as a shard's slice with as many addresses.
size_t GetTargetGroupCount(SliceKind kind, size_t shard_count) {
  const size_t count_per_shard = kind == SliceKind::kSharedGroup ? kDefaultSliceCount : 1;
  return std::min(count_per_shard * shard_count, kMaxGroupCount / 2);
}

// The groups of one kind during an addition.
class GroupSizes {
 public:
  GroupSizes(const ClusterState& state, SliceKind kind) {
    for (const auto& [prefix, id] : GetAddressBlocks(state)) {
      const SliceRecord* group = state.slices.Find(id);
      if (group == nullptr || group->kind != kind) continue;
      ranks_[id] = {MayHaveLostFlows(state, *group), ranks_[id].second + prefix.GetAddressCount()};
    }
  }

  size_t GetGroupCount() const { return ranks_.size(); }
  void AddBlock(const AddressBlock& block) {
    ranks_[block.group].second += block.prefix.GetAddressCount();
  }
  // The smallest group with room for `prefix`. One that may be closed comes last.
  std::optional<SliceId> FindGroup(Ipv4Prefix prefix) const {
    std::optional<SliceId> best;
    for (const auto& [id, rank] : ranks_) {
      if (rank.second + prefix.GetAddressCount() > kMaxAddressesPerGroup) continue;
      if (!best || rank < ranks_.at(*best)) best = id;
    }
    return best;
  }

 private:
  std::map<SliceId, std::pair<bool, uint64_t>> ranks_;  // May be closed; the address count.
};

// Returns the owners of `count` new groups. Equal ones are adjacent, so that one shard's groups get
// consecutive ids, and with them different workers.
std::vector<ShardId> ChooseOwners(const ClusterState& state, std::span<const ShardId> shards,
                                  size_t count) {
  std::multiset<ShardId> natives;
  for (const auto& [id, slice] : state.slices) {
    if (slice.IsGroup()) natives.insert(slice.native_shard);
  }
  std::vector<ShardId> owners;
  while (owners.size() < count) {
    owners.push_back(std::ranges::min(shards, {}, [&](ShardId id) { return natives.count(id); }));
    natives.insert(owners.back());
  }
  std::ranges::sort(owners);
  return owners;
}

absl::Status AddGroups(const ClusterState& state, std::span<const ShardId> shards,
                       std::vector<SliceRecord> groups, Transaction& transaction) {
  const std::vector<ShardId> owners = ChooseOwners(state, shards, groups.size());
  for (size_t index = 0; index < groups.size(); ++index) {
    const ShardId owner = owners[index];
    const ShardRegistration* registration = state.registrations.Find(owner);
    if (registration == nullptr || GetMembership(state, owner) != Membership::kActive) {
      return MakeError(absl::StatusCode::kAborted, "{} is no longer active", ToString(owner));
    }
    groups[index].native_shard = owner;
    groups[index].owner = {owner, registration->incarnation};
    AddCompareAndSwap(transaction, groups[index], 0);
    transaction.conditions.push_back({GetIntentKey(owner), state.intents.Find(owner)->revision});
  }
  return absl::OkStatus();
}

void AddAddressWrite(AddressRecord record, uint64_t now_us, Transaction& transaction) {
  record.generation = std::max(record.generation + 1, now_us);
  AddCompareAndSwap(transaction, record, record.revision);
}

// Writes the `changed` addresses of `tenant`, and its record, which thus orders all such changes.
absl::StatusOr<Transaction> PlanTenantChange(const ClusterState& state, TenantId tenant,
                                             std::vector<AddressRecord> changed, uint64_t now_us) {
  const TenantRecord* current = state.tenants.Find(tenant);
  TenantRecord record = current == nullptr ? TenantRecord{.id = tenant} : *current;
  ++record.generation;
  record.addresses = {.generation = std::max(record.addresses.generation + 1, now_us),
                      .map_version = placement::GetVersion(state.map),
                      .home_group = record.addresses.home_group};
  RecordTable<AddressRecord> addresses = state.addresses;
  addresses.Put(changed);
  bool has_address = false;
  for (const auto& [id, address] : addresses) {
    if (!address.IsAllocated() || address.GetTenant() != tenant) continue;
    has_address = true;
    if (address.is_drained) continue;
    ASSIGN_OR_RETURN(const SliceRecord* group, FindAddress(state, ToAddress(id)));
    record.addresses.usable.push_back({ToAddress(id), group->id});
  }
  if (has_address && record.addresses.usable.empty()) {
    return MakeFailedPrecondition(
        "tenant {0} would have only drained addresses, and could open no connection; first run "
        "`shardnat address allocate --tenant {0}`, or release the drained ones",
        ToNumber(tenant));
  }
  if (!record.addresses.home_group) record.addresses.home_group = record.addresses.FindSoleGroup();
  Transaction transaction;
  for (AddressRecord& address : changed) {
    address.tenant_generation = record.addresses.generation;
    AddAddressWrite(address, now_us, transaction);
  }
  AddCompareAndSwap(transaction, record, record.revision);
  return transaction;
}

absl::Status CheckAddressCount(TenantId tenant, size_t count) {
  if (count <= kMaxAddressesPerTenant) return absl::OkStatus();
  return MakeInvalidArgument("tenant {} would have {} addresses; the limit is {}", ToNumber(tenant),
                             count, kMaxAddressesPerTenant);
}

void StartAllocation(TenantId tenant, uint64_t now_us, AddressRecord& record) {
  std::vector<Allocation>& history = record.allocations;
  if (history.size() == kMaxAllocationHistorySize) history.erase(history.begin());
  // The history stays ordered if this machine's clock is behind.
  history.push_back({tenant, std::max(now_us, record.generation + 1)});
}

// Chooses the addresses of one allocation.
class AddressChooser {
 public:
  AddressChooser(const ClusterState& state, TenantId tenant) {
    VisitAddresses(state, [&](Ipv4Address address, const SliceRecord& slice) {
      if (slice.kind != SliceKind::kDedicatedGroup) return;
      const AddressRecord record = GetAddressRecord(state, address);
      Group& group = groups_[slice.id];
      group.may_be_closed = MayHaveLostFlows(state, slice);
      group.has_tenant |= record.IsAllocated() && record.GetTenant() == tenant;
      group.allocated_count += record.IsAllocated() ? 1 : 0;
      if (GetAddressState(state, slice, record) != AddressState::kFree) return;
      ++group.free_count;
      free_.push_back({record.allocations.empty() ? 0 : record.allocations.back().release_time_us,
                       address, &group});
    });
  }

  size_t GetFreeCount() const { return free_.size(); }

  // `remaining_count` includes this address, and is at most GetFreeCount().
  Ipv4Address TakeAddress(size_t remaining_count) {
    const auto best = std::ranges::min_element(free_, {}, [&](const FreeAddress& candidate) {
      const Group& group = *candidate.group;
      return std::tuple(group.may_be_closed, candidate.release_time_us, !group.has_tenant,
                        group.free_count < remaining_count, group.allocated_count);
    });
    const FreeAddress taken = *best;
    free_.erase(best);
    taken.group->has_tenant = true;
    ++taken.group->allocated_count;
    --taken.group->free_count;
    return taken.address;
  }

 private:
  struct Group {
    bool may_be_closed = false;
    bool has_tenant = false;
    size_t allocated_count = 0;
    size_t free_count = 0;
  };
  struct FreeAddress {
    uint64_t release_time_us = 0;
    Ipv4Address address;
    Group* group = nullptr;
  };

  std::map<SliceId, Group> groups_;
  std::vector<FreeAddress> free_;
};

}  // namespace

// The added condition keeps two concurrent drains from each relying on the other's address.
bool TryRequireSharedAddress(const ClusterState& state, AddressPredicate is_excluded,
                             Transaction& transaction) {
  std::optional<AddressRecord> other;
  VisitAddresses(state, [&](Ipv4Address address, const SliceRecord& slice) {
    const placement::SliceEntry* entry = state.map ? state.map->FindSlice(slice.id) : nullptr;
    if (other || entry == nullptr || entry->weight == 0 || is_excluded(address, slice)) return;
    const AddressRecord record = GetAddressRecord(state, address);
    if (GetAddressState(state, slice, record) == AddressState::kActive) other = record;
  });
  if (!other) return false;
  transaction.conditions.push_back({GetAddressKey(ToAddress(other->id)), other->revision});
  return true;
}

absl::StatusOr<Transaction> PlanAddressAddition(const ClusterState& state, Ipv4Prefix prefix,
                                                SliceKind kind, std::span<const ShardId> shards,
                                                const SeenSlices& seen_slices) {
  if (prefix.length < kMinAddedPrefixLength) {
    return MakeInvalidArgument("prefix {} is larger than a /{}; add it in parts", ToString(prefix),
                               kMinAddedPrefixLength);
  }
  Transaction transaction;
  if (IsAdded(state, prefix, kind)) return transaction;
  if (!state.map || shards.size() < 2) {
    return MakeFailedPrecondition(
        "addresses need an owner and a buddy, but the number of running, active shards is {}",
        state.map ? shards.size() : 0);
  }
  const size_t target_count = GetTargetGroupCount(kind, shards.size());
  const size_t block_count =
      std::max<size_t>({1, prefix.GetAddressCount() / kMaxAddressesPerGroup,
                        std::bit_floor(std::min({target_count, kMaxBlocksPerAddition,
                                                 prefix.GetAddressCount() / kMinBlockSize}))});
  ASSIGN_OR_RETURN(std::vector<SliceRecord> parts,
                   MakeSliceRecords(state, prefix, block_count, seen_slices));
  const SliceId first_id = parts.front().id;

  const AddressPool* current = state.address_pools.Find({});
  AddressPool pool = current == nullptr ? AddressPool() : *current;
  GroupSizes sizes(state, kind);
  std::vector<SliceRecord> groups;
  for (SliceRecord& part : parts) {
    // Only a new slice can keep its ports from the flows of an earlier one.
    const bool needs_group = part.initial_epoch > 1 || sizes.GetGroupCount() < target_count;
    std::optional<SliceId> group = needs_group ? std::nullopt : sizes.FindGroup(part.prefix);
    if (!group) {
      group = part.id = static_cast<SliceId>(ToNumber(first_id) + groups.size());
      part.kind = kind;
      groups.push_back(part);
    }
    sizes.AddBlock(pool.blocks.emplace_back(AddressBlock{part.prefix, *group}));
  }
  if (sizes.GetGroupCount() > kMaxGroupCount || pool.blocks.size() > kMaxBlockCount) {
    return MakeFailedPrecondition(
        "with {} the cluster would have {} address groups of that kind and {} blocks; the limits "
        "are {} and {}",
        ToString(prefix), sizes.GetGroupCount(), pool.blocks.size(), kMaxGroupCount,
        kMaxBlockCount);
  }
  RETURN_IF_ERROR(AddGroups(state, shards, std::move(groups), transaction));
  // A concurrent creation of a shard's slices could overlap `prefix`.
  if (transaction.writes.empty()) transaction.conditions.push_back({GetSliceKey(first_id), 0});
  std::ranges::sort(pool.blocks);
  ++pool.generation;
  AddCompareAndSwap(transaction, pool, pool.revision);
  return transaction;
}

absl::StatusOr<Transaction> PlanGroupReassignment(const ClusterState& state,
                                                  const SliceRecord& group, ShardId owner,
                                                  bool may_have_been_in_map) {
  const SliceRecord* current = state.slices.Find(group.id);
  if (current == nullptr || *current != group || !IsUnstartedGroup(state, group)) {
    return Transaction();
  }
  ASSIGN_OR_RETURN(Transaction transaction, PlanSliceReset(state, group.id, owner));
  if (transaction.writes.empty() || may_have_been_in_map) return transaction;
  SliceRecord next = MakeResetRecord(group, {owner, state.registrations.Find(owner)->incarnation});
  next.reset_count = group.reset_count;
  next.has_unused_addresses = group.initial_epoch == 1 || group.has_unused_addresses;
  transaction.writes = {EncodeRecord(next)};
  return transaction;
}

absl::StatusOr<Transaction> PlanAddressActivation(const ClusterState& state, Ipv4Prefix prefix) {
  if (!state.map) return MakeFailedPrecondition("the cluster has no shard");
  std::map<SliceId, placement::SliceEntry> entries;
  for (const placement::SliceEntry& entry : state.map->slices()) entries[entry.id] = entry;
  for (const AddressBlock& block : GetAddressBlocks(state)) {
    const SliceRecord* group = state.slices.Find(block.group);
    if (!block.prefix.Overlaps(prefix) || group == nullptr) continue;
    placement::SliceEntry& entry =
        entries.try_emplace(group->id, placement::SliceEntry{group->id, group->prefix})
            .first->second;
    if (!entry.Contains(block.prefix.base)) entry.added_prefixes.push_back(block.prefix);
    entry.weight = group->kind == SliceKind::kSharedGroup ? entry.GetAddressCount() : 0;
  }
  std::vector<placement::SliceEntry> slices;
  slices.reserve(entries.size());
  for (const auto& [id, entry] : entries) slices.push_back(entry);
  Transaction transaction;
  if (slices == state.map->contents().slices) return transaction;
  ASSIGN_OR_RETURN(const auto map,
                   placement::CreateNextMap(*state.map, std::move(slices), state.read_time_ms));
  AddCompareAndSwap(transaction, *map, state.map_revision);
  return transaction;
}

std::vector<Ipv4Address> ListAllocatedAddresses(const ClusterState& state, TenantId tenant) {
  std::vector<Ipv4Address> addresses;
  for (const auto& [id, record] : state.addresses) {
    if (record.IsAllocated() && record.GetTenant() == tenant) addresses.push_back(ToAddress(id));
  }
  return addresses;
}

absl::StatusOr<Transaction> PlanAllocation(const ClusterState& state, TenantId tenant,
                                           size_t total_count, uint64_t now_us) {
  RETURN_IF_ERROR(CheckAddressCount(tenant, total_count));
  const size_t current_count = ListAllocatedAddresses(state, tenant).size();
  if (current_count >= total_count) return Transaction();
  const size_t count = total_count - current_count;
  AddressChooser chooser(state, tenant);
  if (chooser.GetFreeCount() < count) {
    return MakeFailedPrecondition(
        "the allocation needs {} free dedicated addresses, and the cluster has {}; run `shardnat "
        "address add PREFIX --dedicated`",
        count, chooser.GetFreeCount());
  }
  std::vector<AddressRecord> records;
  while (records.size() < count) {
    records.push_back(GetAddressRecord(state, chooser.TakeAddress(count - records.size())));
    StartAllocation(tenant, now_us, records.back());
  }
  return PlanTenantChange(state, tenant, std::move(records), now_us);
}

absl::StatusOr<Transaction> PlanAddressAssignment(const ClusterState& state, TenantId tenant,
                                                  Ipv4Address address, uint64_t now_us) {
  ASSIGN_OR_RETURN(const SliceRecord* slice, FindAddress(state, address));
  AddressRecord record = GetAddressRecord(state, address);
  const bool is_own = record.GetTenant() == tenant;
  if (is_own && record.IsAllocated()) {
    // Another allocation after a restore of the store has written the tenant's record without it.
    const TenantRecord* current = state.tenants.Find(tenant);
    const bool is_usable =
        current != nullptr &&
        std::ranges::count(current->addresses.usable, address, &DedicatedAddress::address) > 0;
    if (is_usable || record.is_drained) return Transaction();
    return PlanTenantChange(state, tenant, {record}, now_us);
  }
  const AddressState address_state = GetAddressState(state, *slice, record);
  if (!is_own && address_state != AddressState::kFree) {
    return MakeFailedPrecondition(
        "{} is not free: it is {} and {}", ToString(address),
        slice->kind == SliceKind::kDedicatedGroup ? "dedicated" : "shared", GetName(address_state));
  }
  RETURN_IF_ERROR(CheckAddressCount(tenant, ListAllocatedAddresses(state, tenant).size() + 1));
  if (is_own) {
    record.allocations.back().release_time_us = 0;
    record.is_emptying = record.is_drained;
  } else {
    StartAllocation(tenant, now_us, record);
  }
  return PlanTenantChange(state, tenant, {record}, now_us);
}

absl::StatusOr<Transaction> PlanAddressRelease(const ClusterState& state, TenantId tenant,
                                               Ipv4Address address, uint64_t now_us) {
  AddressRecord record = GetAddressRecord(state, address);
  if (!record.IsAllocated() || record.GetTenant() != tenant) return Transaction();
  record.allocations.back().release_time_us = std::max(now_us, record.generation + 1);
  record.is_emptying = true;
  return PlanTenantChange(state, tenant, {record}, now_us);
}

absl::StatusOr<Transaction> PlanAddressDrain(const ClusterState& state, Ipv4Address address,
                                             bool is_drained, uint64_t now_us) {
  ASSIGN_OR_RETURN(const SliceRecord* slice, FindAddress(state, address));
  AddressRecord record = GetAddressRecord(state, address);
  Transaction transaction;
  if (std::exchange(record.is_drained, is_drained) == is_drained) return transaction;
  if (record.IsAllocated()) {
    record.is_emptying = is_drained;
    return PlanTenantChange(state, record.allocations.back().tenant, {record}, now_us);
  }
  if (slice->kind != SliceKind::kDedicatedGroup) {
    record.is_emptying = is_drained;
    const auto is_drained_address = [&](Ipv4Address other, auto&) { return other == address; };
    if (is_drained && !TryRequireSharedAddress(state, is_drained_address, transaction)) {
      return MakeFailedPrecondition(
          "{} is the last shared address that takes new flows; add or undrain another one first",
          ToString(address));
    }
  }
  AddAddressWrite(record, now_us, transaction);
  return transaction;
}

Transaction PlanEmptyAddress(AddressRecord record) {
  // A restored store can repeat a revision.
  Transaction transaction{.conditions = {{GetAddressKey(ToAddress(record.id)), record.revision,
                                          EncodeRecord(record).value}}};
  record.is_emptying = false;
  ++record.generation;
  transaction.writes.push_back(EncodeRecord(record));
  return transaction;
}

Transaction PlanHomeGroupDeparture(TenantRecord record) {
  Transaction transaction{
      .conditions = {{GetTenantKey(record.id), record.revision, EncodeRecord(record).value}}};
  record.addresses.home_group = record.addresses.FindSoleGroup();
  ++record.addresses.generation;
  ++record.generation;
  transaction.writes.push_back(EncodeRecord(record));
  return transaction;
}

}  // namespace shardnat::store
