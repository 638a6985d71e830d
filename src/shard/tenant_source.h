#pragma once

#include <optional>
#include <string>
#include <vector>

#include "absl/container/btree_map.h"
#include "base/bytes.h"
#include "store/cluster_state.h"

namespace shardnat::shard {

namespace proto {
class TenantMessage;
}  // namespace proto

// A worker's newest version of each record of one table. Records normally come from the store. A
// worker cannot tell whether its watch is stale, so it also sends peers the sum of its records'
// generations. A peer with a higher sum has a newer record, and answers with one page of its table
// after another until the sums say otherwise. Messages may be lost, and each may go to a different
// peer.
template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
class RecordSource {
 public:
  using Table = store::RecordTable<Record>;

  // Shares its storage with the stored table unless a peer has supplied a newer record.
  const Table& table() const { return table_; }

  void SetStoredTable(const Table& stored);

  void WriteRequest(proto::TenantMessage& request) const;
  // Takes a peer's request or page. Returns whether it has written a `reply`.
  bool HandleMessage(const proto::TenantMessage& message, proto::TenantMessage& reply);

 private:
  using Id = typename Table::Id;

  void WritePage(Id first_id, proto::TenantMessage& page) const;
  void MergeRecords(const proto::TenantMessage& page);
  void SetTable(Table table, const std::vector<Record>& overrides);

  Table stored_table_;
  absl::btree_map<Id, Record> peer_records_;  // Newer than the stored ones.
  Table table_;
  uint64_t generation_sum_ = 0;  // Of `table_`.
  Id next_page_id_{};
};

// The tenants' records and the policy's rules, which share their requests.
class TenantSource {
 public:
  using Message = std::string;

  void SetStoredTables(const store::ClusterState& state);
  // Returns `state`, or a copy of it with the records that peers have supplied.
  store::ClusterStatePointer ApplyNewestRecords(const store::ClusterStatePointer& state) const;

  Message MakeRequest() const;
  // Takes a peer's request or page, and returns the message to send back, if any.
  std::optional<Message> HandleMessage(Bytes bytes);

 private:
  RecordSource<store::TenantRecord, store::DecodeTenantRecord> tenants_;
  RecordSource<store::RuleRecord, store::DecodeRuleRecord> rules_;
};

}  // namespace shardnat::shard
