#include "fastpath/slice_writer.h"

#include "base/check.h"
#include "fastpath/index_writer.h"
#include "fastpath/table_reader.h"

namespace shardnat::fastpath {
namespace {

SliceEntry& GetUnusedEntry(const TableSet& tables, SliceId id) {
  SliceEntry* entry = tables.GetEntry<SliceEntry>(ToNumber(id));
  SHARDNAT_CHECK(entry != nullptr && entry->address_count == 0);
  return *entry;
}

IndexKey GetAddressKey(const TableSet& tables, const SliceEntry& entry, uint32_t offset) {
  return IndexKey::ForPublicAddress(tables.settings(), {entry.prefix_base.value + offset});
}

// A removed slice can still have an entry when a later one, which has a greater id, gets `address`.
void AssignAddress(const TableSet& tables, Ipv4Address address, SliceId id) {
  const SliceId previous_id = TableReader(tables, tables.shard()).FindSlice(address);
  const bool is_assigned = previous_id != tunnel::kAnySlice;
  if (is_assigned && previous_id > id) return;
  const IndexKey key = IndexKey::ForPublicAddress(tables.settings(), address);
  // A full bucket would need addresses of 17 different /18 prefixes whose keyed hashes collide.
  const bool is_added = TryAddToIndex(tables, key, ToNumber(id));
  SHARDNAT_CHECK(is_added);
  if (is_assigned) RemoveFromIndex(tables, key, ToNumber(previous_id));
}

}  // namespace

SliceWriter::SliceWriter(const TableSet& tables, SliceId id, Ipv4Prefix prefix)
    : tables_(tables), id_(id), entry_(GetUnusedEntry(tables, id)) {
  entry_.prefix_base = prefix.base;
  tunnel::StoreShared(entry_.address_count, prefix.GetAddressCount());
  for (uint32_t offset = 0; offset < entry_.address_count; ++offset) {
    AssignAddress(tables_, {prefix.base.value + offset}, id_);
  }
}

SliceWriter::~SliceWriter() {
  SetLeaseEnd(Time::min());
  ActivateTable(0, /*is_complete=*/false);
  for (uint32_t offset = 0; offset < entry_.address_count; ++offset) {
    RemoveFromIndex(tables_, GetAddressKey(tables_, entry_, offset), ToNumber(id_));
  }
  tunnel::StoreShared(entry_.address_count, 0);
}

TableGeneration SliceWriter::CreateGeneration() {
  do {
    ++entry_.last_generation;
  } while (entry_.last_generation == 0 || entry_.last_generation == entry_.generation);
  return entry_.last_generation;
}

void SliceWriter::ActivateTable(TableGeneration generation, bool is_complete) {
  SetComplete(false);
  SetHasMissingSessions(false);
  tunnel::StoreShared(entry_.generation, generation);
  SetComplete(is_complete);
}

}  // namespace shardnat::fastpath
