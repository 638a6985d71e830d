#pragma once

#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/ids.h"
#include "store/transaction.h"

namespace shardnat::shard {

// A transaction that one shard asks another to submit, or its result.
struct StoreRelayMessage {
  Incarnation incarnation = 0;  // Of the shard that asks.
  store::RequestId request_id{};
  std::variant<store::Transaction, store::TransactionResult> body;
};

std::string EncodeStoreRelayMessage(const StoreRelayMessage& message);
// Returns nothing if `bytes` are malformed.
std::optional<StoreRelayMessage> ParseStoreRelayMessage(Bytes bytes);

}  // namespace shardnat::shard
