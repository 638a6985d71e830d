#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "store/cluster_state.h"

namespace shardnat::store {

// Turns one process's reads and watch events into immutable ClusterState snapshots.
class ClusterStateBuilder {
 public:
  ClusterStateBuilder() = default;
  // See ClusterState::read_time_ms.
  explicit ClusterStateBuilder(uint64_t read_time_ms) { state_.read_time_ms = read_time_ms; }

  // The next state that the builder returns also has the records of `seed` that the store has
  // lost, and their repairs, unless CheckSeed() fails or the store HasOutlivedSeed(). The
  // records that give access follow once IsSeedConfirmed().
  void SetSeed(ClusterStatePointer seed) { seed_ = std::move(seed); }

  void SetStoreId(StoreId id) { state_.store_id = id; }

  // Takes all keys of the store at `revision`: at the start, and whenever the watch was
  // interrupted.
  ClusterStatePointer ApplyListing(Revision revision, std::span<const KeyValue> entries);

  // Takes one page of a listing: all keys of the store in [`start`, `end`). After the last page,
  // ApplyChanges() without entries returns the state.
  void MergePage(const std::string& start, const std::string& end,
                 std::span<const KeyValue> entries);

  // Takes the writes after the previous call up to `revision`, in order.
  ClusterStatePointer ApplyChanges(Revision revision, std::span<const KeyValue> entries);

  size_t GetKeyCount() const { return known_keys_.size(); }

 private:
  // The last entry for each key.
  using Entries = std::map<std::string_view, const KeyValue*>;
  template <typename Record>
  using Decoder = absl::StatusOr<Record> (*)(const KeyValue&);

  void MergeEntries(std::span<const KeyValue> entries);
  // Returns nothing if the key is missing or its value is malformed.
  template <typename Record>
  std::optional<Record> DecodeEntry(const KeyValue& entry, Decoder<Record> decode);
  // Keeps the newer of the known and the stored record, and schedules a repair of an older one.
  template <typename Record>
  void MergeRecords(const Entries& entries, std::string_view key_prefix, Decoder<Record> decode,
                    RecordTable<Record>& table);
  template <typename Record>
  void ScheduleRepair(const Record& record, const KeyValue& entry);
  // Removes each slice that `known_slices` has as removed, and that the map lacks.
  void UpholdRemovals(const RecordTable<SliceRecord>& known_slices);
  void RestoreGroupKinds();
  void RepairSlices(std::vector<SliceRecord> records);
  void MergeMap(const KeyValue& entry);
  void ApplySeed(const ClusterState& seed);
  void MergeSeed(ClusterState seed);
  template <typename Record>
  void MergeSeedRecords(const RecordTable<Record>& seed, RecordTable<Record>& table);
  // Returns the reservations of the VMs whose pages have a repair.
  ReservationTable DeriveLostReservations() const;
  void ApplyReleases();

  ClusterState state_;
  ClusterStatePointer seed_;
  std::optional<ClusterState> unconfirmed_seed_;  // Only its members, tokens and rules.
  placement::MapPointer stored_map_;
  RecordTable<SliceRecord> checked_slices_;  // By RestoreGroupKinds().
  // All by key.
  std::set<std::string> known_keys_;
  std::map<std::string, std::shared_ptr<const Transaction>> repairs_;
  std::map<std::string, std::string> decode_errors_;
};

}  // namespace shardnat::store
