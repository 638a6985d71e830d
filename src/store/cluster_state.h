#pragma once

#include <memory>
#include <vector>

#include "absl/container/btree_map.h"
#include "placement/placement_map.h"
#include "store/records.h"
#include "store/slice_record.h"

namespace shardnat::store {

// Records in the order of their ids. Copies share their storage until one of them changes, so a
// snapshot of the cluster costs only the tables that differ from the previous snapshot.
template <typename Record>
class RecordTable {
 public:
  using Id = decltype(Record::id);

  // Iteration yields pairs of id and record.
  auto begin() const { return records_->begin(); }
  auto end() const { return records_->end(); }
  size_t size() const { return records_->size(); }

  // Returns null if there is no such record.
  const Record* Find(Id id) const {
    const auto entry = records_->find(id);
    return entry == records_->end() ? nullptr : &entry->second;
  }

  // A constant-time test that implies equal contents.
  bool SharesStorageWith(const RecordTable& other) const { return records_ == other.records_; }

  // Inserts or replaces `records`. Linear in the size of the table.
  void Put(const std::vector<Record>& records) {
    if (records.empty()) return;
    auto copy = std::make_shared<Map>(*records_);
    for (const Record& record : records) (*copy)[record.id] = record;
    records_ = std::move(copy);
  }

 private:
  using Map = absl::btree_map<Id, Record>;

  std::shared_ptr<const Map> records_ = std::make_shared<Map>();
};

// One process's view of the store. It may be arbitrarily stale.
//
// If the store loses data, the revisions follow it backwards. Every table keeps the newest records
// that this process has seen, and `repairs` writes those back.
struct ClusterState {
  Revision revision = 0;
  RecordTable<ShardRegistration> registrations;
  RecordTable<ShardIntent> intents;
  RecordTable<SliceRecord> slices;  // Includes removed slices.
  RecordTable<TenantRecord> tenants;
  RecordTable<ReleaseRecord> releases;

  placement::MapPointer
      map;  // Without the released holdings. Null before the first shard is added.
  Revision map_revision = 0;

  std::vector<std::shared_ptr<const Transaction>> repairs;
  // One message for each key whose value cannot be decoded.
  std::vector<std::string> decode_errors;
};

using ClusterStatePointer = std::shared_ptr<const ClusterState>;

}  // namespace shardnat::store
