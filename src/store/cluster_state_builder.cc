#include "store/cluster_state_builder.h"

#include <algorithm>

#include "base/number.h"
#include "store/address_queries.h"
#include "store/keys.h"
#include "store/seed.h"

namespace shardnat::store {
namespace {

// Calls `visit` with the id and entry of each key that consists of `key_prefix` and an id.
template <typename Id, typename Entries, typename Visitor>
void VisitEntries(const Entries& entries, std::string_view key_prefix, const Visitor& visit) {
  for (auto entry = entries.lower_bound(key_prefix);
       entry != entries.end() && entry->first.starts_with(key_prefix); ++entry) {
    const auto number =
        ParseNumber<std::underlying_type_t<Id>>(entry->first.substr(key_prefix.size()));
    if (number) visit(Id{*number}, *entry->second);
  }
}

// Each returns what the store should hold, if it holds `stored` and has held `known`.
template <typename Record>
Record SelectNewest(const Record& stored, const Record& known) {
  return stored.generation >= known.generation ? stored : known;
}

// A shard that registers while the store lacks `known` cannot tell that it has ended those leases.
ShardRegistration SelectNewest(const ShardRegistration& stored, const ShardRegistration& known) {
  if (stored.incarnation < known.incarnation) return known;
  ShardRegistration merged = stored;
  if (!stored.SharesMachineWith(known) || known.first_local_incarnation == 0) return merged;
  const IncarnationRange range =
      stored.first_local_incarnation > known.incarnation
          ? IncarnationRange{known.first_local_incarnation, known.incarnation}
          : known.lost_local_incarnations;
  if (range.last > stored.lost_local_incarnations.last) merged.lost_local_incarnations = range;
  return merged;
}

// The replicas may never have heard of `known`, and have committed sessions under `stored`.
SliceRecord SelectNewest(const SliceRecord& stored, const SliceRecord& known) {
  return MayDescendFrom(known, stored) ? known : stored;
}

// A change of the settings after a restore must not undo an allocation that the store has lost.
TenantRecord SelectNewest(const TenantRecord& stored, const TenantRecord& known) {
  const bool is_stored_newer = stored.generation >= known.generation;
  TenantRecord newest = is_stored_newer ? stored : known;
  const TenantAddresses& other_addresses = (is_stored_newer ? known : stored).addresses;
  if (other_addresses.generation > newest.addresses.generation) {
    newest.addresses = other_addresses;
    ++newest.generation;
  }
  return newest;
}

VmPage SelectNewest(const VmPage& stored, const VmPage& known) {
  return MergeVmPages(stored, known);
}

ReservationPage SelectNewest(const ReservationPage& stored, const ReservationPage& known) {
  return {MergeVmPages(stored, known)};
}

// A holder does not repeat a release that it has seen, so those of one map version accumulate.
ReleaseRecord SelectNewest(const ReleaseRecord& stored, const ReleaseRecord& known) {
  if (stored.map_version != known.map_version) {
    return stored.map_version > known.map_version ? stored : known;
  }
  ReleaseRecord merged{stored.id, stored.map_version};
  std::ranges::set_union(stored.buckets, known.buckets, std::back_inserter(merged.buckets));
  return merged;
}

}  // namespace

ClusterStatePointer ClusterStateBuilder::ApplyListing(Revision revision,
                                                      std::span<const KeyValue> entries) {
  MergePage("", "\xff", entries);
  return ApplyChanges(revision, {});
}

void ClusterStateBuilder::MergePage(const std::string& start, const std::string& end,
                                    std::span<const KeyValue> entries) {
  // A known key counts as missing unless a later entry overrides that.
  std::vector<KeyValue> changes;
  std::for_each(known_keys_.lower_bound(start), known_keys_.lower_bound(end),
                [&](const std::string& key) { changes.push_back({key}); });
  changes.insert(changes.end(), entries.begin(), entries.end());
  MergeEntries(changes);
}

ClusterStatePointer ClusterStateBuilder::ApplyChanges(Revision revision,
                                                      std::span<const KeyValue> entries) {
  state_.revision = revision;
  MergeEntries(entries);
  if (!std::exchange(checked_slices_, state_.slices).SharesStorageWith(state_.slices))
    RestoreGroupKinds();
  if (const ClusterStatePointer seed = std::exchange(seed_, nullptr)) ApplySeed(*seed);
  if (unconfirmed_seed_ && IsSeedConfirmed(state_, *unconfirmed_seed_)) {
    MergeSeedRecords(unconfirmed_seed_->tokens, state_.tokens);
    MergeSeedRecords(unconfirmed_seed_->rules, state_.rules);
    unconfirmed_seed_.reset();
  }
  auto snapshot = std::make_shared<ClusterState>(state_);
  for (const auto& [key, repair] : repairs_) snapshot->repairs.push_back(repair);
  for (const auto& [key, error] : decode_errors_) snapshot->decode_errors.push_back(error);
  return snapshot;
}

void ClusterStateBuilder::MergeEntries(std::span<const KeyValue> entries) {
  Entries latest;
  for (const KeyValue& entry : entries) {
    latest[entry.key] = &entry;
    known_keys_.insert(entry.key);
    repairs_.erase(entry.key);
    decode_errors_.erase(entry.key);
  }

  MergeRecords(latest, kRegistrationKeyPrefix, DecodeShardRegistration, state_.registrations);
  MergeRecords(latest, kIntentKeyPrefix, DecodeShardIntent, state_.intents);
  MergeRecords(latest, kTenantKeyPrefix, DecodeTenantRecord, state_.tenants);
  MergeRecords(latest, kVmPageKeyPrefix, DecodeVmPage, state_.vms);
  MergeRecords(latest, kReservationKeyPrefix, DecodeReservationPage, state_.reservations);
  MergeRecords(latest, kHostKeyPrefix, DecodeHostRecord, state_.hosts);
  MergeRecords(latest, kTokenKeyPrefix, DecodeTokenRecord, state_.tokens);
  MergeRecords(latest, kRuleKeyPrefix, DecodeRuleRecord, state_.rules);
  MergeRecords(latest, kAddressPoolKeyPrefix, DecodeAddressPool, state_.address_pools);
  MergeRecords(latest, kAddressKeyPrefix, DecodeAddressRecord, state_.addresses);
  const RecordTable<SliceRecord> previous_slices = state_.slices;
  MergeRecords(latest, kSliceKeyPrefix, DecodeSliceRecord, state_.slices);

  const RecordTable<ReleaseRecord> previous_releases = state_.releases;
  MergeRecords(latest, kReleaseKeyPrefix, DecodeReleaseRecord, state_.releases);
  const auto map_entry = latest.find(kMapKey);
  if (map_entry != latest.end()) MergeMap(*map_entry->second);
  if (map_entry != latest.end() || !state_.releases.SharesStorageWith(previous_releases)) {
    ApplyReleases();
  }
  UpholdRemovals(previous_slices);
}

// Outdated replicas can have written more versions of a slice than its removal has.
void ClusterStateBuilder::UpholdRemovals(const RecordTable<SliceRecord>& known_slices) {
  std::vector<SliceRecord> records;
  state_.slices.VisitChangesSince(known_slices, [&](const auto* known, const auto* stored) {
    if (known == nullptr || stored == nullptr || !known->removed || stored->removed ||
        known->prefix != stored->prefix || !stored_map_ || stored_map_->FindSlice(stored->id)) {
      return;
    }
    SliceRecord& record = records.emplace_back(*stored);
    record.epoch = std::max(stored->epoch, known->epoch);
    record.generation = std::max(stored->generation, known->generation) + 1;
    record.removed = true;
    record.inherits_lost_flows = true;
  });
  RepairSlices(std::move(records));
}

// Release 0.6.0 drops the kind from each record that it writes.
void ClusterStateBuilder::RestoreGroupKinds() {
  std::vector<SliceRecord> records;
  for (const AddressBlock& block : GetAddressBlocks(state_)) {
    const SliceRecord* slice = state_.slices.Find(block.group);
    if (slice == nullptr || slice->IsGroup() || slice->removed || slice->prefix != block.prefix)
      continue;
    SliceRecord& record = records.emplace_back(*slice);
    ++record.generation;
    record.kind = InferGroupKind(state_, *slice);
  }
  RepairSlices(std::move(records));
}

void ClusterStateBuilder::RepairSlices(std::vector<SliceRecord> records) {
  for (const SliceRecord& record : records) {
    ScheduleRepair(record, {.key = GetSliceKey(record.id), .revision = record.revision});
  }
  state_.slices.Put(std::move(records));
}

template <typename Record>
std::optional<Record> ClusterStateBuilder::DecodeEntry(const KeyValue& entry,
                                                       Decoder<Record> decode) {
  if (entry.revision == 0) return std::nullopt;
  absl::StatusOr<Record> record = decode(entry);
  if (record.ok()) return *std::move(record);
  decode_errors_[entry.key] = std::string(record.status().message());
  return std::nullopt;
}

template <typename Record>
void ClusterStateBuilder::MergeRecords(const Entries& entries, std::string_view key_prefix,
                                       Decoder<Record> decode, RecordTable<Record>& table) {
  using Id = typename RecordTable<Record>::Id;
  std::vector<Record> records;
  VisitEntries<Id>(entries, key_prefix, [&](Id id, const KeyValue& entry) {
    const Record* known = table.Find(id);
    const std::optional<Record> stored = DecodeEntry(entry, decode);
    if (known != nullptr) {
      Record& newest = records.emplace_back(stored ? SelectNewest(*stored, *known) : *known);
      newest.revision = entry.revision;
      if (newest != stored) ScheduleRepair(newest, entry);
    } else if (stored) {
      records.push_back(*stored);
    }
  });
  table.Put(std::move(records));
}

template <typename Record>
void ClusterStateBuilder::ScheduleRepair(const Record& record, const KeyValue& entry) {
  // A value that this release cannot decode may come from a newer release.
  if (decode_errors_.contains(entry.key)) return;
  auto repair = std::make_shared<Transaction>();
  AddCompareAndSwap(*repair, record, entry.revision);
  repairs_[entry.key] = std::move(repair);
  known_keys_.insert(entry.key);
}

void ClusterStateBuilder::MergeMap(const KeyValue& entry) {
  state_.map_revision = entry.revision;
  placement::MapPointer map = DecodeEntry(entry, DecodeMapRecord).value_or(nullptr);
  if (GetVersion(map) >= GetVersion(stored_map_)) {
    stored_map_ = std::move(map);
  } else {
    ScheduleRepair(*stored_map_, entry);
  }
}

void ClusterStateBuilder::ApplySeed(const ClusterState& seed) {
  state_.seed_status = CheckSeed(state_, seed);
  if (!state_.seed_status.ok()) return;
  // No table of the seed's time is in use, and the operator has repeated the lost changes.
  if (HasOutlivedSeed(state_, seed)) {
    ClusterStateBuilder merged = *this;
    merged.MergeSeed(seed);
    const auto is_unsafe = [this](const auto& repair) {
      const std::string& key = repair.first;
      return !repairs_.contains(key) && (key == kMapKey || key.starts_with(kTokenKeyPrefix) ||
                                         key.starts_with(kRuleKeyPrefix));
    };
    if (std::ranges::any_of(merged.repairs_, is_unsafe)) {
      state_.seed_status =
          absl::FailedPreconditionError("slices have been reopened since etcd lost records");
      return;
    }
  }
  if (state_.revision < seed.revision || (seed.store_id != 0 && seed.store_id != state_.store_id))
    state_.members_before_restore = ListSeedMembers(seed);
  MergeSeed(RemoveGrants(seed));
  unconfirmed_seed_ = {.registrations = seed.registrations,
                       .intents = seed.intents,
                       .tokens = seed.tokens,
                       .rules = seed.rules};
}

void ClusterStateBuilder::MergeSeed(ClusterState seed) {
  const bool is_map_lost = GetVersion(seed.map) > GetVersion(stored_map_);
  if (is_map_lost) stored_map_ = MergeSeedMap(state_, seed);
  // A slice may have admitted flows in the buckets that it had released.
  RecordTable<ReleaseRecord> releases;
  for (const auto& [id, release] : seed.releases) {
    const SliceRecord* stored = state_.slices.Find(id);
    if (stored == nullptr || !WasContinuedAfterSeed(state_, *stored, seed)) releases.Put({release});
  }
  seed.releases = std::move(releases);
  // Replicas that have started after a restore know only the restored record, and have built on it.
  std::vector<SliceRecord> later_slices;
  for (const auto& [id, stored] : state_.slices) {
    const SliceRecord* known = seed.slices.Find(id);
    if (known != nullptr && !known->removed && WasWrittenAfterSeed(stored, seed)) {
      later_slices.push_back(stored);
    }
  }
  seed.slices.Put(std::move(later_slices));
  VisitTablePairs(seed, state_,
                  [this](const auto& known, auto& table) { MergeSeedRecords(known, table); });
  // Release 0.7.0 has saved none.
  if (seed.reservations.size() == 0)
    MergeSeedRecords(DeriveLostReservations(), state_.reservations);
  UpholdRemovals(seed.slices);
  if (is_map_lost) {
    ScheduleRepair(*stored_map_, {.key = std::string(kMapKey), .revision = state_.map_revision});
  }
  ApplyReleases();
}

template <typename Record>
void ClusterStateBuilder::MergeSeedRecords(const RecordTable<Record>& seed,
                                           RecordTable<Record>& table) {
  std::vector<Record> records;
  for (const auto& [id, known] : seed) {
    const Record* stored = table.Find(id);
    Record newest = stored != nullptr ? SelectNewest(*stored, known) : known;
    newest.revision = stored != nullptr ? stored->revision : 0;
    if (stored != nullptr && newest == *stored) continue;
    ScheduleRepair(newest, {.key = EncodeRecord(newest).key, .revision = newest.revision});
    records.push_back(std::move(newest));
  }
  table.Put(std::move(records));
}

ReservationTable ClusterStateBuilder::DeriveLostReservations() const {
  std::vector<VmRecord> records;
  for (const auto& [id, page] : state_.vms) {
    if (!repairs_.contains(GetVmPageKey(id))) continue;
    std::ranges::copy_if(*page.records, std::back_inserter(records),
                         [](const VmRecord& record) { return !record.is_detached; });
  }
  std::vector<ReservationPage> pages;
  for (const auto& [key, value] : PlanReservations(state_.reservations, records).writes) {
    pages.push_back(DecodeReservationPage({key, value}).value());
  }
  ReservationTable table;
  table.Put(std::move(pages));
  return table;
}

void ClusterStateBuilder::ApplyReleases() {
  std::vector<placement::Holding> released;
  for (const auto& [slice, release] : state_.releases) {
    if (!stored_map_ || release.map_version != stored_map_->version()) continue;
    for (const placement::Bucket bucket : release.buckets) released.push_back({bucket, slice});
  }
  std::ranges::sort(released);
  state_.map = released.empty() ? stored_map_ : stored_map_->RemoveHoldings(released);
}

}  // namespace shardnat::store
