#include "fastpath/slice_writer.h"

#include <atomic>

#include "base/check.h"
#include "fastpath/table_reader.h"

namespace shardnat::fastpath {
namespace {

SliceEntry& GetUnusedEntry(const TableSet& tables, SliceId id) {
  SliceEntry* entry = tables.GetEntry<SliceEntry>(ToNumber(id));
  SHARDNAT_CHECK(entry != nullptr && !entry->has_writer);
  return *entry;
}

}  // namespace

SliceWriter::SliceWriter(const TableSet& tables, SliceId id, Ipv4Prefix prefix)
    : tables_(tables), id_(id), entry_(GetUnusedEntry(tables, id)) {
  entry_.has_writer = true;
  AddPrefix(prefix);
}

void SliceWriter::AddPrefix(Ipv4Prefix prefix) {
  for (uint32_t offset = 0; offset < prefix.GetAddressCount(); ++offset) {
    AddAddress({prefix.base.value + offset});
  }
}

SliceWriter::~SliceWriter() {
  SetLeaseEnd(Time::min());
  ActivateTable(0, /*is_complete=*/false);
  while (!addresses_.empty()) RemoveAddress(*addresses_.begin());
  entry_.has_writer = false;
}

void SliceWriter::AddAddress(Ipv4Address address) {
  addresses_.insert(address);
  const SliceId previous_id = TableReader(tables_, tables_.shard()).FindSlice(address);
  const bool is_assigned = previous_id != tunnel::kAnySlice;
  if (is_assigned && previous_id >= id_) return;
  // A full bucket would need addresses of 17 different /16 prefixes whose keyed hashes collide.
  const bool is_added = TryReplaceSlot(address, 0, AddressBucket::MakeSlot(address, id_));
  SHARDNAT_CHECK(is_added);
  if (is_assigned) TryReplaceSlot(address, AddressBucket::MakeSlot(address, previous_id), 0);
}

void SliceWriter::RemoveAddress(Ipv4Address address) {
  addresses_.erase(address);
  TryReplaceSlot(address, AddressBucket::MakeSlot(address, id_), 0);
}

bool SliceWriter::TryReplaceSlot(Ipv4Address address, uint64_t expected, uint64_t replacement) {
  const uint32_t index = AddressBucket::GetIndex(tables_.settings().index, address);
  for (uint64_t& slot : tables_.GetEntry<AddressBucket>(index)->slots) {
    uint64_t value = expected;
    if (std::atomic_ref(slot).compare_exchange_strong(value, replacement)) return true;
  }
  return false;
}

void SliceWriter::ActivateTable(TableId table, bool is_complete) {
  SetComplete(false);
  SetTableCommitTime(nat::kUnknownCommitTime);
  tunnel::StoreShared(entry_.table, table);
  SetComplete(is_complete);
}

}  // namespace shardnat::fastpath
