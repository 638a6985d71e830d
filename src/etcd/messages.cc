#include "etcd/messages.h"

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "absl/strings/escaping.h"
#include "base/status.h"
#include "store/keys.h"

// The gateway follows the proto3 JSON mapping: bytes are base64, 64-bit integers are strings, and
// fields that have their default value are omitted.

namespace shardnat::etcd {
namespace {

using nlohmann::json;

std::string EncodeBytes(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::string GetBytes(const json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) {
    throw std::invalid_argument(fmt::format("field {} is not base64", field));
  }
  return bytes;
}

store::Revision GetRevision(const json& object, const char* field) {
  return std::stoll(object.at(field).get<std::string>());
}

store::StoreId GetStoreId(const json& message) {
  return std::stoull(message.at("header").value("cluster_id", "0"));
}

store::KeyValue DecodeEntry(const json& entry) {
  return {GetBytes(entry, "key"), GetBytes(entry, "value"), GetRevision(entry, "mod_revision")};
}

json EncodeRange(const KeyRange& range) {
  return {{"key", EncodeBytes(range.start)}, {"range_end", EncodeBytes(range.end)}};
}

// Converts the exceptions of parsing `text` and of `decode` to a status.
template <typename Result, typename Decoder>
absl::StatusOr<Result> DecodeJson(std::string_view text, const Decoder& decode) {
  try {
    json message = json::parse(text);
    return decode(message);
  } catch (const std::exception& error) {
    return MakeError(absl::StatusCode::kUnavailable, "unexpected response from etcd ({}): {:.200}",
                     error.what(), text);
  }
}

}  // namespace

KeyRange MakePrefixRange(std::string_view prefix) {
  KeyRange range{std::string(prefix), std::string(prefix)};
  ++range.end.back();
  return range;
}

std::string EncodeTransaction(const store::Transaction& transaction) {
  json message = json::object();
  for (const store::Transaction::Condition& condition : transaction.conditions) {
    const std::string key = EncodeBytes(condition.key);
    message["compare"].push_back(
        {{"key", key}, {"target", "MOD"}, {"mod_revision", std::to_string(condition.revision)}});
    if (!condition.value) continue;
    message["compare"].push_back(
        {{"key", key}, {"target", "VALUE"}, {"value", EncodeBytes(*condition.value)}});
  }
  for (const auto& [key, value] : transaction.writes) {
    message["success"].push_back(
        {{"request_put", {{"key", EncodeBytes(key)}, {"value", EncodeBytes(value)}}}});
  }
  if (transaction.writes.empty()) {
    // A read renews a lease, and etcd 3.4.20 to 3.4.41 can answer a read-only transaction with
    // stale data after a member was paused. Deleting a key that never exists changes nothing, but
    // orders the transaction through the Raft log.
    message["failure"].push_back(
        {{"request_delete_range", {{"key", EncodeBytes(store::kKeyPrefix)}}}});
  }
  for (const std::string& key : transaction.reads) {
    const json read = {{"request_range", {{"key", EncodeBytes(key)}}}};
    message["success"].push_back(read);
    message["failure"].push_back(read);
  }
  return message.dump();
}

absl::StatusOr<store::TransactionResult> DecodeTransactionResponse(
    std::string_view response, const std::vector<std::string>& read_keys) {
  return DecodeJson<store::TransactionResult>(response, [&](json& message) {
    store::TransactionResult result{.outcome = message.value("succeeded", false)
                                                   ? store::Outcome::kApplied
                                                   : store::Outcome::kRejected,
                                    .revision = GetRevision(message.at("header"), "revision"),
                                    .store_id = GetStoreId(message)};
    const json& operations = message["responses"];
    size_t index = operations.size() - read_keys.size();
    for (const std::string& key : read_keys) {
      const json& range = operations.at(index++).at("response_range");
      result.reads.push_back(range.contains("kvs") ? DecodeEntry(range["kvs"].at(0))
                                                   : store::KeyValue{key});
    }
    return result;
  });
}

std::string EncodePageRequest(const KeyRange& range, size_t limit, store::Revision revision) {
  json request = EncodeRange(range);
  request["limit"] = std::to_string(limit);
  request["revision"] = std::to_string(revision);
  return request.dump();
}

std::string EncodeWriteProbe() {
  const std::string key(store::kKeyPrefix);
  return EncodeTransaction({.conditions = {{key, /*revision=*/-1}}, .writes = {{key, ""}}});
}

std::string EncodeProbeRequest() { return json{{"key", EncodeBytes(store::kKeyPrefix)}}.dump(); }

absl::StatusOr<EntryBatch> DecodeRangeResponse(std::string_view response) {
  return DecodeJson<EntryBatch>(response, [](json& message) {
    EntryBatch batch{.revision = GetRevision(message.at("header"), "revision"),
                     .store_id = GetStoreId(message)};
    for (const json& entry : message["kvs"]) batch.entries.push_back(DecodeEntry(entry));
    return batch;
  });
}

std::string EncodeWatchRequest(store::Revision start_revision) {
  json request = EncodeRange(MakePrefixRange(store::kKeyPrefix));
  request["start_revision"] = std::to_string(start_revision);
  return json{{"create_request", request}}.dump();
}

absl::StatusOr<std::vector<WatchEvent>> DecodeWatchResponse(std::string_view line) {
  using Events = std::vector<WatchEvent>;
  return DecodeJson<Events>(line, [&](json& message) -> absl::StatusOr<Events> {
    json& result = message.at("result");
    if (result.value("canceled", false)) {
      return MakeError(absl::StatusCode::kAborted, "etcd canceled the watch: {:.300}", line);
    }
    // The header's revision can be ahead of the events delivered so far, so it is not used.
    Events events;
    for (const json& event : result["events"]) {
      store::KeyValue entry = DecodeEntry(event.at("kv"));
      const store::Revision revision = entry.revision;
      if (event.value("type", "PUT") == "DELETE") entry.revision = 0;
      events.push_back({revision, std::move(entry)});
    }
    return events;
  });
}

}  // namespace shardnat::etcd
