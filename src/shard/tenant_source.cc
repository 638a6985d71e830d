#include "shard/tenant_source.h"

#include <algorithm>

#include "wire/records.h"

namespace shardnat::shard {
namespace {

constexpr size_t kMaxPageSize = 1152;

// In a page, records follow: each is a RecordSize and the record's value in the store.
struct MessageHeader {
  uint64_t generation_sum = 0;  // Of the sender's table.
  TenantId first_id{};
  TenantId next_id{};  // The `first_id` of the following page, which is 0 after the last page.
  uint64_t is_page = 0;
};
using RecordSize = uint16_t;

void AppendBytes(Bytes bytes, TenantSource::Message& message) {
  message.insert(message.end(), bytes.begin(), bytes.end());
}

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
  Message request(sizeof(MessageHeader));
  StoreUnaligned(request.data(), MessageHeader{generation_sum_, next_page_id_});
  return request;
}

std::optional<TenantSource::Message> TenantSource::HandleMessage(Bytes message) {
  const std::optional header = wire::DecodeRecord<MessageHeader>(message);
  if (!header) return std::nullopt;
  if (header->is_page == 0) {
    if (header->generation_sum >= generation_sum_) return std::nullopt;
    return MakePage(header->first_id);
  }
  if (header->first_id != next_page_id_) return std::nullopt;  // Another peer answered first.
  MergeRecords(message.subspan(sizeof(MessageHeader)));
  next_page_id_ = header->next_id;
  // The exchange always ends at the last page, in case a record cannot be decoded.
  if (generation_sum_ >= header->generation_sum || next_page_id_ == TenantId{}) return std::nullopt;
  return MakeRequest();
}

TenantSource::Message TenantSource::MakePage(TenantId first_id) const {
  MessageHeader header{.generation_sum = generation_sum_, .first_id = first_id, .is_page = 1};
  Message page(sizeof(header));
  for (auto entry = table_.FindLowerBound(first_id); entry != table_.end(); ++entry) {
    const auto& [id, record] = *entry;
    const std::string value = store::EncodeRecord(record).value;
    if (page.size() + sizeof(RecordSize) + value.size() > kMaxPageSize) {
      header.next_id = id;
      break;
    }
    AppendBytes(wire::EncodeRecord(static_cast<RecordSize>(value.size())), page);
    AppendBytes(AsBytes(value), page);
  }
  StoreUnaligned(page.data(), header);
  return page;
}

void TenantSource::MergeRecords(Bytes encoded_records) {
  std::vector<store::TenantRecord> newer_records;
  while (const std::optional size = wire::DecodeRecord<RecordSize>(encoded_records)) {
    const Bytes rest = encoded_records.subspan(sizeof(RecordSize));
    if (rest.size() < *size) break;
    encoded_records = rest.subspan(*size);
    const auto record =
        store::DecodeTenantRecord({.value = std::string(AsStringView(rest.first(*size)))});
    if (!record.ok() || !IsNewer(*record, table_)) continue;
    newer_records.push_back(*record);
    peer_records_[record->id] = *record;
  }
  if (!newer_records.empty()) SetTable(table_, newer_records);
}

}  // namespace shardnat::shard
