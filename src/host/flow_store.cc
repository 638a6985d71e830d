#include "host/flow_store.h"

#include <bit>

#include "base/check.h"

namespace shardnat::host {

FlowStore::FlowStore(FlowMemory memory, uint32_t max_entry_count_per_vm, uint64_t hash_seed)
    : memory_(std::move(memory)),
      max_entry_count_per_vm_(max_entry_count_per_vm),
      table_(memory_.GetTable()) {
  SHARDNAT_CHECK(std::has_single_bit(table_.capacity()) &&
                 table_.capacity() >= FlowBlock::kEntryCount);
  table_.header().hash_seed = hash_seed;
  table_.Rebuild([&](const FlowEntry& entry) {
    ++GetAttachment(entry.id.attachment).share.entry_count;
    return true;
  });
}

FlowVerdict FlowStore::TrackOutbound(const FlowPacket& packet, PacketTime time,
                                     absl::FunctionRef<bool(bool)> admit) {
  GrowIfFull();
  return DecideOutbound(table_, GetAttachment(packet.id.attachment).share, packet, time, admit);
}

const FlowEntry* FlowStore::FindEntry(const FlowId& id) const {
  const FlowIndex index = table_.FindEntry(id);
  return index == kNoFlow ? nullptr : &table_.GetEntry(index);
}

void FlowStore::StoreEntry(const FlowEntry& entry) {
  if (const FlowIndex index = table_.FindEntry(entry.id); index != kNoFlow) {
    return UpdateEntry(table_, index, entry);
  }
  GrowIfFull();
  table_.InsertEntry(GetAttachment(entry.id.attachment).share, entry);
}

void FlowStore::EraseEntry(FlowIndex index) {
  FlowShare& share = GetAttachment(table_.GetEntry(index).id.attachment).share;
  SHARDNAT_CHECK(!table_.GetEntry(index).IsFree() && share.entry_count > 0);
  table_.EraseEntry(share, index);
}

void FlowStore::SetRedirect(const FlowId& id, SliceId slice) {
  const FlowEntry* stored = FindEntry(id);
  if (stored == nullptr) return;
  FlowEntry entry = *stored;
  entry.redirect = slice;
  StoreEntry(entry);
}

void FlowStore::EraseRedirects(absl::FunctionRef<bool(SliceId)> should_erase) {
  if (table_.header().redirect_count == 0) return;
  VisitEntries([&](const FlowEntry& entry) {
    if (entry.HasRedirect() && should_erase(entry.redirect)) {
      SetRedirect(entry.id, tunnel::kAnySlice);
    }
  });
}

void FlowStore::VisitEntries(absl::FunctionRef<void(const FlowEntry&)> visit) const {
  for (FlowIndex index = 1; index <= table_.header().used_count; ++index) {
    if (!table_.GetEntry(index).IsFree()) visit(table_.GetEntry(index));
  }
}

FlowStore::Attachment& FlowStore::GetAttachment(AttachmentKey key) {
  return attachments_
      .try_emplace(key, Attachment{.share = {.max_entry_count = max_entry_count_per_vm_}})
      .first->second;
}

void FlowStore::GrowIfFull() {
  FlowTableHeader& header = table_.header();
  if (header.entry_count < header.usable_count || header.usable_count == table_.capacity()) return;
  const uint32_t count = header.usable_count + FlowBlock::kEntryCount;
  if (memory_.reserve(FlowTable::GetByteCount(table_.capacity(), count))) {
    header.usable_count = count;
  }
}

}  // namespace shardnat::host
