#include "shard/store_relay_message.h"

#include "shard/store_relay.pb.h"

namespace shardnat::shard {
namespace {

using store::Outcome;

void SetEntry(const std::string& key, const std::optional<std::string>& value,
              store::Revision revision, proto::StoreEntry& entry) {
  entry.set_key(key);
  if (value) entry.set_value(*value);
  entry.set_revision(revision);
}

void EncodeBody(const store::Transaction& transaction, proto::StoreRelayMessage& message) {
  proto::StoreTransaction& body = *message.mutable_transaction();
  for (const auto& [key, revision, value] : transaction.conditions) {
    SetEntry(key, value, revision, *body.add_conditions());
  }
  for (const auto& [key, value] : transaction.writes) SetEntry(key, value, 0, *body.add_writes());
  for (const std::string& key : transaction.reads) body.add_reads()->set_key(key);
}

void EncodeBody(const store::TransactionResult& result, proto::StoreRelayMessage& message) {
  proto::StoreResult& body = *message.mutable_result();
  if (result.outcome == Outcome::kApplied) body.set_outcome(proto::StoreResult::APPLIED);
  if (result.outcome == Outcome::kRejected) body.set_outcome(proto::StoreResult::REJECTED);
  body.set_revision(result.revision);
  for (const auto& [key, value, revision] : result.reads) {
    SetEntry(key, value, revision, *body.add_reads());
  }
}

store::Transaction DecodeBody(const proto::StoreTransaction& body) {
  store::Transaction transaction;
  for (const proto::StoreEntry& entry : body.conditions()) {
    transaction.conditions.push_back(
        {entry.key(), entry.revision(),
         entry.has_value() ? std::optional(entry.value()) : std::nullopt});
  }
  for (const proto::StoreEntry& entry : body.writes()) {
    transaction.writes.push_back({entry.key(), entry.value()});
  }
  for (const proto::StoreEntry& entry : body.reads()) transaction.reads.push_back(entry.key());
  return transaction;
}

store::TransactionResult DecodeBody(const proto::StoreResult& body) {
  store::TransactionResult result{.revision = body.revision()};
  if (body.outcome() == proto::StoreResult::APPLIED) result.outcome = Outcome::kApplied;
  if (body.outcome() == proto::StoreResult::REJECTED) result.outcome = Outcome::kRejected;
  for (const proto::StoreEntry& entry : body.reads()) {
    result.reads.push_back({entry.key(), entry.value(), entry.revision()});
  }
  return result;
}

}  // namespace

std::string EncodeStoreRelayMessage(const StoreRelayMessage& message) {
  proto::StoreRelayMessage encoded;
  encoded.set_incarnation(message.incarnation);
  encoded.set_request_id(ToNumber(message.request_id));
  std::visit([&](const auto& body) { EncodeBody(body, encoded); }, message.body);
  return encoded.SerializeAsString();
}

std::optional<StoreRelayMessage> ParseStoreRelayMessage(Bytes bytes) {
  proto::StoreRelayMessage encoded;
  if (!encoded.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return std::nullopt;
  StoreRelayMessage message{encoded.incarnation(), store::RequestId{encoded.request_id()}};
  if (encoded.has_transaction()) {
    message.body = DecodeBody(encoded.transaction());
  } else if (encoded.has_result()) {
    message.body = DecodeBody(encoded.result());
  } else {
    return std::nullopt;
  }
  return message;
}

}  // namespace shardnat::shard
