#include "shard/tenant_source.h"

#include <algorithm>

#include "shard/tenant_source.pb.h"

namespace shardnat::shard {
namespace {

constexpr size_t kMaxPageSize = 1152;  // Not counting the last tag and `next_id`.

bool IsNewer(const store::TenantRecord& record, const TenantSource::Table& table) {
  const store::TenantRecord* known = table.Find(record.id);
  return known == nullptr || known->generation < record.generation;
}

}  // namespace

void TenantSource::SetStoredTable(const Table& stored) {
  if (stored.SharesStorageWith(stored_table_)) return;
  stored_table_ = stored;
  absl::erase_if(peer_records_, [&](const auto& entry) { return !IsNewer(entry.second, stored); });
  std::vector<store::TenantRecord> records;
  for (const auto& [id, record] : peer_records_) records.push_back(record);
  SetTable(stored, records);
}

void TenantSource::SetTable(Table table, const std::vector<store::TenantRecord>& overrides) {
  table.Put(overrides);
  table.VisitChangesSince(table_, [this](const auto* old_record, const auto* new_record) {
    if (old_record != nullptr) generation_sum_ -= old_record->generation;
    if (new_record != nullptr) generation_sum_ += new_record->generation;
  });
  table_ = std::move(table);
}

TenantSource::Message TenantSource::MakeRequest() const {
  proto::TenantMessage request;
  request.set_generation_sum(generation_sum_);
  request.set_first_id(ToNumber(next_page_id_));
  return request.SerializeAsString();
}

std::optional<TenantSource::Message> TenantSource::HandleMessage(Bytes bytes) {
  proto::TenantMessage message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) return std::nullopt;
  const TenantId first_id{message.first_id()};
  if (!message.is_page()) {
    if (message.generation_sum() >= generation_sum_) return std::nullopt;
    return MakePage(first_id);
  }
  if (first_id != next_page_id_) return std::nullopt;  // Another peer answered first.
  MergeRecords(message);
  next_page_id_ = TenantId{message.next_id()};
  // The exchange always ends at the last page, in case a record cannot be decoded.
  if (generation_sum_ >= message.generation_sum() || message.next_id() == 0) return std::nullopt;
  return MakeRequest();
}

TenantSource::Message TenantSource::MakePage(TenantId first_id) const {
  proto::TenantMessage page;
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
  return page.SerializeAsString();
}

void TenantSource::MergeRecords(const proto::TenantMessage& page) {
  std::vector<store::TenantRecord> newer_records;
  for (const std::string& value : page.records()) {
    const auto record = store::DecodeTenantRecord({.value = value});
    if (!record.ok() || !IsNewer(*record, table_)) continue;
    newer_records.push_back(*record);
    peer_records_[record->id] = *record;
  }
  if (!newer_records.empty()) SetTable(table_, newer_records);
}

}  // namespace shardnat::shard
