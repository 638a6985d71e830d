#include "shard/tenant_source.h"

#include <algorithm>

#include "shard/tenant_source.pb.h"

namespace shardnat::shard {
namespace {

constexpr size_t kMaxPageSize = 1152;  // Not counting the last tag and `next_id`.

template <typename Record>
bool IsNewer(const Record& record, const store::RecordTable<Record>& table) {
  const Record* known = table.Find(record.id);
  return known == nullptr || known->generation < record.generation;
}

}  // namespace

template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
void RecordSource<Record, kDecode>::SetStoredTable(const Table& stored) {
  if (stored.SharesStorageWith(stored_table_)) return;
  stored_table_ = stored;
  absl::erase_if(peer_records_, [&](const auto& entry) { return !IsNewer(entry.second, stored); });
  std::vector<Record> records;
  for (const auto& [id, record] : peer_records_) records.push_back(record);
  SetTable(stored, records);
}

template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
void RecordSource<Record, kDecode>::SetTable(Table table, const std::vector<Record>& overrides) {
  table.Put(overrides);
  table.VisitChangesSince(table_, [this](const auto* old_record, const auto* new_record) {
    if (old_record != nullptr) generation_sum_ -= old_record->generation;
    if (new_record != nullptr) generation_sum_ += new_record->generation;
  });
  table_ = std::move(table);
}

template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
void RecordSource<Record, kDecode>::WriteRequest(proto::TenantMessage& request) const {
  request.set_generation_sum(generation_sum_);
  request.set_first_id(ToNumber(next_page_id_));
}

template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
bool RecordSource<Record, kDecode>::HandleMessage(const proto::TenantMessage& message,
                                                  proto::TenantMessage& reply) {
  const Id first_id{message.first_id()};
  if (!message.is_page()) {
    if (message.generation_sum() >= generation_sum_) return false;
    WritePage(first_id, reply);
    return true;
  }
  if (first_id != next_page_id_) return false;  // Another peer answered first.
  MergeRecords(message);
  next_page_id_ = Id{message.next_id()};
  // The exchange always ends at the last page, in case a record cannot be decoded.
  if (generation_sum_ >= message.generation_sum() || message.next_id() == 0) return false;
  WriteRequest(reply);
  return true;
}

template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
void RecordSource<Record, kDecode>::WritePage(Id first_id, proto::TenantMessage& page) const {
  page.set_generation_sum(generation_sum_);
  page.set_first_id(ToNumber(first_id));
  page.set_is_page(true);
  for (auto entry = table_.FindLowerBound(first_id); entry != table_.end(); ++entry) {
    const auto& [id, record] = *entry;
    const std::string value = store::EncodeRecord(record).value;
    if (page.ByteSizeLong() + value.size() > kMaxPageSize) {
      page.set_next_id(ToNumber(id));
      break;
    }
    page.add_records(value);
  }
}

template <typename Record, absl::StatusOr<Record> (*kDecode)(const store::KeyValue&)>
void RecordSource<Record, kDecode>::MergeRecords(const proto::TenantMessage& page) {
  std::vector<Record> newer_records;
  for (const std::string& value : page.records()) {
    const auto record = kDecode({.value = value});
    if (!record.ok() || !IsNewer(*record, table_)) continue;
    newer_records.push_back(*record);
    peer_records_[record->id] = *record;
  }
  if (!newer_records.empty()) SetTable(table_, newer_records);
}

void TenantSource::SetStoredTables(const store::ClusterState& state) {
  tenants_.SetStoredTable(state.tenants);
  rules_.SetStoredTable(state.rules);
}

store::ClusterStatePointer TenantSource::ApplyNewestRecords(
    const store::ClusterStatePointer& state) const {
  if (tenants_.table().SharesStorageWith(state->tenants) &&
      rules_.table().SharesStorageWith(state->rules))
    return state;
  auto newest = std::make_shared<store::ClusterState>(*state);
  newest->tenants = tenants_.table();
  newest->rules = rules_.table();
  return newest;
}

TenantSource::Message TenantSource::MakeRequest() const {
  proto::TenantMessage request;
  tenants_.WriteRequest(request);
  rules_.WriteRequest(*request.mutable_rules());
  return request.SerializeAsString();
}

std::optional<TenantSource::Message> TenantSource::HandleMessage(Bytes bytes) {
  proto::TenantMessage message;
  proto::TenantMessage reply;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return std::nullopt;
  if (message.omits_tenants() || !tenants_.HandleMessage(message, reply)) {
    if (!message.has_rules() || !rules_.HandleMessage(message.rules(), *reply.mutable_rules()))
      return std::nullopt;
    reply.set_omits_tenants(true);
  }
  return reply.SerializeAsString();
}

}  // namespace shardnat::shard
