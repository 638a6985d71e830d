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

// A worker's newest record of each tenant. Records normally come from the store. A worker cannot
// tell whether its watch is stale, so it also sends peers the sum of its records' generations. A
// peer with a higher sum has a newer record, and answers with one page of its table after another
// until the sums say otherwise. Messages may be lost, and each may go to a different peer.
class TenantSource {
 public:
  using Table = store::RecordTable<store::TenantRecord>;
  using Message = std::string;

  // Shares its storage with the stored table unless a peer has supplied a newer record.
  const Table& table() const { return table_; }

  void SetStoredTable(const Table& stored);

  Message MakeRequest() const;
  // Takes a peer's request or page, and returns the message to send back, if any.
  std::optional<Message> HandleMessage(Bytes bytes);

 private:
  Message MakePage(TenantId first_id) const;
  void MergeRecords(const proto::TenantMessage& page);
  void SetTable(Table table, const std::vector<store::TenantRecord>& overrides);

  Table stored_table_;
  absl::btree_map<TenantId, store::TenantRecord> peer_records_;  // Newer than the stored ones.
  Table table_;
  uint64_t generation_sum_ = 0;  // Of `table_`.
  TenantId next_page_id_{};
};

}  // namespace shardnat::shard
