#pragma once

// The JSON messages of etcd's v3 gateway.

#include <string>
#include <string_view>
#include <vector>

#include "absl/status/statusor.h"
#include "store/transaction.h"

namespace shardnat::etcd {

inline constexpr std::string_view kTransactionPath = "/v3/kv/txn";
inline constexpr std::string_view kRangePath = "/v3/kv/range";
inline constexpr std::string_view kWatchPath = "/v3/watch";

struct EntryBatch {
  store::Revision revision = 0;
  std::vector<store::KeyValue> entries;  // A deleted key has revision 0.
  store::StoreId store_id = 0;
};

struct WatchEvent {
  store::Revision revision = 0;
  store::KeyValue entry;  // Has revision 0 if the event deletes the key.

  bool operator==(const WatchEvent&) const = default;
};

// The keys from `start` up to but excluding `end`.
struct KeyRange {
  std::string start;
  std::string end;
};

KeyRange MakePrefixRange(std::string_view prefix);

std::string EncodeTransaction(const store::Transaction& transaction);
absl::StatusOr<store::TransactionResult> DecodeTransactionResponse(
    std::string_view response, const std::vector<std::string>& read_keys);

// A linearizable read of the first `limit` keys of `range` at `revision`, or at the latest if 0.
std::string EncodePageRequest(const KeyRange& range, size_t limit, store::Revision revision);
// A linearizable read that returns only the revision.
std::string EncodeProbeRequest();
// A transaction whose condition is always false. It passes through etcd's log like any write.
std::string EncodeWriteProbe();
absl::StatusOr<EntryBatch> DecodeRangeResponse(std::string_view response);

std::string EncodeWatchRequest(store::Revision start_revision);
// Fails with kAborted if etcd has canceled the watch, as it does after a compaction.
absl::StatusOr<std::vector<WatchEvent>> DecodeWatchResponse(std::string_view line);

}  // namespace shardnat::etcd
