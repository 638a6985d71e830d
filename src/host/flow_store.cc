#include "host/flow_store.h"

namespace shardnat::host {

FlowStore::FlowStore(HostTables& tables, uint32_t max_entry_count_per_vm, uint64_t random_hash_seed)
    : tables_(tables), table_(tables, tables.host()) {
  HostSettings& settings = tables.host().settings;
  settings.max_flow_count_per_vm = max_entry_count_per_vm;
  if (settings.flow_hash_seed == 0) settings.flow_hash_seed = random_hash_seed | 1;
  SetImporting(false);
  for (uint32_t index = 1; index <= header().highest_share_index; ++index) {
    if (GetShare(index).is_used) attachments_[GetShare(index).attachment].share_index = index;
  }
}

FlowVerdict FlowStore::TrackOutbound(const FlowPacket& packet, PacketTime time) {
  return RunCommand({.packet = packet,
                     .now_ns = uint64_t{time.now} << tunnel::kCoarseTimeShift,
                     .connection_counter = time.connection_counter,
                     .share_index = GetAttachment(packet.id.attachment).share_index,
                     .kind = FlowCommand::Kind::kTrackOutbound});
}

FlowVerdict FlowStore::TrackInbound(Time now, const FlowPacket& packet) {
  return RunCommand({.packet = packet,
                     .now_ns = ToNanoseconds(now),
                     .connection_counter = tunnel::ToConnectionCounter(ToNanoseconds(now)),
                     .share_index = GetAttachment(packet.id.attachment).share_index,
                     .kind = FlowCommand::Kind::kTrackInbound});
}

std::optional<FlowSnapshot> FlowStore::FindEntry(const FlowId& id) const {
  FlowCursor cursor{.first_index =
                        tunnel::LoadShared(*table_.GetBucket(id)) & ~FlowBuckets::kLockFlag};
  table_.FindEntry(id, cursor);
  return cursor.index == kNoFlow ? std::nullopt : std::optional(ReadEntry(cursor.index));
}

FlowSnapshot FlowStore::ReadEntry(FlowIndex index) const {
  const FlowSlot& slot = *table_.GetSlot(index);
  while (true) {  // Nothing interrupts a writer.
    const uint32_t revision = tunnel::LoadShared(slot.revision) & ~1U;
    const FlowSnapshot snapshot{slot.entry, revision};
    tunnel::PreventReordering();
    if (tunnel::LoadShared(slot.revision) == revision) return snapshot;
  }
}

void FlowStore::VisitEntries(absl::FunctionRef<void(const FlowSnapshot&)> visit) const {
  for (FlowIndex index = 1; index <= header().used_count; ++index) {
    if (const FlowSnapshot entry = ReadEntry(index); !entry.IsFree()) visit(entry);
  }
}

FlowAction FlowStore::InsertEntry(const FlowEntry& entry) {
  return RunCommand({.packet = {entry.id},
                     .entry = entry,
                     .share_index = GetAttachment(entry.id.attachment).share_index,
                     .kind = FlowCommand::Kind::kInsert})
      .action;
}

bool FlowStore::ReplaceEntry(FlowSnapshot& changed_snapshot) {
  const FlowEntry& entry = changed_snapshot;
  const FlowVerdict verdict = RunCommand({.packet = {entry.id},
                                          .entry = entry,
                                          .revision = changed_snapshot.revision,
                                          .kind = FlowCommand::Kind::kReplace});
  if (verdict.action == FlowAction::kFailed) return false;
  changed_snapshot.revision += 2;
  return true;
}

bool FlowStore::EraseEntry(const FlowSnapshot& snapshot) {
  return RunCommand({.packet = {snapshot.id},
                     .revision = snapshot.revision,
                     .kind = FlowCommand::Kind::kErase})
             .action != FlowAction::kFailed;
}

void FlowStore::SetRedirect(const FlowId& id, SliceId slice) {
  RunCommand(
      {.packet = {id}, .entry = {.redirect = slice}, .kind = FlowCommand::Kind::kSetRedirect});
}

void FlowStore::SetFlowTag(const FlowId& id, tunnel::FlowTag tag) {
  RunCommand({.packet = {id}, .entry = {.flow_tag = tag}, .kind = FlowCommand::Kind::kSetFlowTag});
}

void FlowStore::EraseRedirects(absl::FunctionRef<bool(SliceId)> should_erase) {
  if (header().redirect_count == 0) return;
  VisitEntries([&](const FlowEntry& entry) {
    if (entry.HasRedirect() && should_erase(entry.redirect)) {
      SetRedirect(entry.id, tunnel::kAnySlice);
    }
  });
}

FlowStore::Attachment& FlowStore::GetAttachment(AttachmentKey key) {
  const auto [entry, is_new] = attachments_.try_emplace(key);
  if (!is_new) return entry->second;
  uint32_t index = 1;
  while (index < FlowShare::kCount && GetShare(index).is_used) ++index;
  if (index == FlowShare::kCount) return entry->second;
  header().highest_share_index = std::max(header().highest_share_index, index);
  GetShare(index).attachment = key;
  tunnel::StoreShared(GetShare(index).is_used, true);
  entry->second.share_index = index;
  return entry->second;
}

std::vector<AttachmentKey> FlowStore::ListAttachments(VmId vm) const {
  std::vector<AttachmentKey> keys;
  for (auto entry = attachments_.lower_bound(MakeAttachmentKey(vm, 0));
       entry != attachments_.end() && GetVmId(entry->first) == vm; ++entry) {
    keys.push_back(entry->first);
  }
  return keys;
}

void FlowStore::EraseUnusedAttachments(absl::FunctionRef<bool(AttachmentKey)> is_current) {
  std::erase_if(attachments_, [&](const auto& entry) {
    FlowShare& share = GetShare(entry.second.share_index);
    if (share.entry_count != 0 || is_current(entry.first)) return false;
    share.is_used = false;
    return true;
  });
}

FlowVerdict FlowStore::RunCommand(FlowCommand command) {
  tables_.RunFlowCommand(command);
  return command.verdict;
}

}  // namespace shardnat::host
