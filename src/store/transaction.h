#pragma once

// The store as protocol code sees it: the subset of etcd's data model that shardnat uses.

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

namespace shardnat::store {

// Counts the store's write transactions. It restarts lower if the store is restored from a backup.
using Revision = int64_t;

// etcd's cluster id, which changes with every documented replacement or restore. 0 if it is
// unknown.
using StoreId = uint64_t;

struct KeyValue {
  std::string key;
  std::string value;
  Revision revision = 0;  // Of the key's last write; 0 if the key does not exist.

  bool operator==(const KeyValue&) const = default;
};

struct Transaction {
  // Holds if the key's last write has `revision` (0: the key does not exist) and, if given,
  // `value`.
  struct Condition {
    std::string key;
    Revision revision = 0;
    std::optional<std::string> value;
  };
  struct Write {
    std::string key;
    std::string value;
  };

  std::vector<Condition> conditions;
  // Applied atomically if all conditions hold. Keys are never deleted, so that a missing key always
  // means that the store has lost data.
  std::vector<Write> writes;
  // Keys to read linearizably, after the writes and whether or not the conditions hold.
  std::vector<std::string> reads;
};

enum class Outcome : uint8_t {
  kApplied,
  kRejected,  // A condition was false, possibly because the client sent it twice.
  kUnknown,   // No answer. The transaction may have applied, and may still apply at any later time.
};

struct TransactionResult {
  Outcome outcome = Outcome::kUnknown;
  Revision revision = 0;  // The store's revision, which is that of the writes if they applied.
  std::vector<KeyValue> reads;  // One for each of Transaction::reads; empty if kUnknown.
  StoreId store_id = 0;
};

enum class RequestId : uint64_t {};

class StoreClient {
 public:
  virtual ~StoreClient() = default;

  // Starts `transaction` without blocking. The driver later passes exactly one result with the
  // returned id to the core, never from within this call. Transactions may apply in any order.
  virtual RequestId Submit(Transaction transaction) = 0;
};

}  // namespace shardnat::store
