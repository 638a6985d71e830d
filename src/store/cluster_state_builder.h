#pragma once

#include <map>
#include <span>

#include "store/cluster_state.h"

namespace shardnat::store {

// Turns one process's reads and watch events into immutable ClusterState snapshots.
class ClusterStateBuilder {
 public:
  // Takes all keys of the store at `revision`: at the start, and whenever the watch was
  // interrupted.
  ClusterStatePointer ApplyListing(Revision revision, std::span<const KeyValue> entries);

  // Takes the writes after the previous call up to `revision`, in order.
  ClusterStatePointer ApplyChanges(Revision revision, std::span<const KeyValue> entries);

 private:
  template <typename Record>
  using Decoder = absl::StatusOr<Record> (*)(const KeyValue&);
  using Entries = std::map<std::string_view, const KeyValue*>;

  template <typename Record>
  std::optional<Record> DecodeEntry(const KeyValue& entry, Decoder<Record> decode);
  template <typename Record>
  std::vector<Record> DecodeEntries(const Entries& entries, std::string_view key_prefix,
                                    Decoder<Record> decode);
  template <typename Record>
  void MergeRecords(const Entries& entries, std::string_view key_prefix, Decoder<Record> decode,
                    uint64_t Record::*generation, RecordTable<Record>& table);
  template <typename Record>
  void ScheduleRepair(const Record& record, const KeyValue& entry);
  void MergeMap(const KeyValue& entry);
  void ApplyReleases();
  void ApplyEntries(Revision revision, const Entries& entries);
  ClusterStatePointer PublishState();

  ClusterState state_;
  placement::MapPointer stored_map_;
  std::map<std::string, std::shared_ptr<const Transaction>> repairs_;  // By key.
  std::map<std::string, std::string> decode_errors_;                   // By key.
  bool has_new_data_loss_ = false;
};

}  // namespace shardnat::store
