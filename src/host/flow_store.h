#pragma once

#include <map>
#include <optional>
#include <vector>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "host/host_tables.h"
#include "tunnel/close_notice.h"

namespace shardnat::host {

inline tunnel::CoarseTime ToCoarseTime(Time time) {
  return tunnel::ToCoarseTime(ToNanoseconds(time));
}

// A copy of an entry, which packets may have changed since.
struct FlowSnapshot : FlowEntry {
  uint32_t revision = 0;
};

// The agent's access to the flow table, and the share of each attachment that has entries.
class FlowStore {
 public:
  struct Attachment {
    uint32_t share_index = 0;
    std::optional<tunnel::FlowTimeouts> timeouts;
    Time start_time = kNever;    // Since when this agent knows that the VM's packets pass here.
    Time closing_end_time{};     // See FlowScanner::CloseFlows().
    Time release_time = kNever;  // Of its entries, unless it is a VM's attachment by then.
  };

  // Keeps the entries of an earlier agent, and then its seed. `tables` must outlive the store.
  FlowStore(HostTables& tables, uint32_t max_entry_count_per_vm, uint64_t random_hash_seed);

  // These two do what the data path does, without rate limits.
  FlowVerdict TrackOutbound(const FlowPacket& packet, PacketTime time);
  FlowVerdict TrackInbound(Time now, const FlowPacket& packet);

  std::optional<FlowSnapshot> FindEntry(const FlowId& id) const;
  // `index` is from 1 to `header().used_count`. The entry may be free.
  FlowSnapshot ReadEntry(FlowIndex index) const;
  void VisitEntries(absl::FunctionRef<void(const FlowSnapshot&)> visit) const;

  // Returns kFailed if the flow has an entry, and kDropForFullShare if its share has no room.
  FlowAction InsertEntry(const FlowEntry& entry);
  // These two return false, and change nothing, if the entry has changed since the snapshot.
  // ReplaceEntry() updates its revision.
  bool ReplaceEntry(FlowSnapshot& changed_snapshot);
  bool EraseEntry(const FlowSnapshot& snapshot);
  // Does nothing for a flow without an entry. tunnel::kAnySlice removes the redirect.
  void SetRedirect(const FlowId& id, SliceId slice);
  void SetFlowTag(const FlowId& id, tunnel::FlowTag tag);  // Likewise.
  void EraseRedirects(absl::FunctionRef<bool(SliceId)> should_erase);

  // A packet sets it to FlowCheckTimes::kAtOnce if it may have advanced the entry's deadline.
  tunnel::CoarseTime& GetCheckTime(FlowIndex index) { return *table_.GetCheckTime(index); }
  // It is that of the entry's last flow if the entry is free.
  uint32_t GetShareIndex(FlowIndex index) const {
    return tunnel::LoadShared(table_.GetSlot(index)->share_index);
  }

  // Adds it if necessary.
  Attachment& GetAttachment(AttachmentKey key);
  std::vector<AttachmentKey> ListAttachments(VmId vm) const;
  // Erases each attachment that has no entry, and for which `is_current` returns false.
  void EraseUnusedAttachments(absl::FunctionRef<bool(AttachmentKey)> is_current);
  // See HostSettings.
  void SetImporting(bool is_importing) {
    // Every CPU reads that cache line.
    bool& stored = tables_.host().settings.is_importing;
    if (stored != is_importing) stored = is_importing;
  }
  FlowTableHeader& header() const { return tables_.host().flows; }

 private:
  FlowVerdict RunCommand(FlowCommand command);
  FlowShare& GetShare(uint32_t index) const { return *tables_.GetEntry<FlowShare>(index); }

  HostTables& tables_;
  const FlowTable<HostTables> table_;
  std::map<AttachmentKey, Attachment> attachments_;
};

}  // namespace shardnat::host
