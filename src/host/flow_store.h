#pragma once

#include <map>
#include <optional>

#include "absl/functional/function_ref.h"
#include "base/time.h"
#include "host/datapath/flow_path.h"
#include "host/flow_memory.h"
#include "tunnel/close_notice.h"

namespace shardnat::host {

inline tunnel::CoarseTime ToCoarseTime(Time time) {
  return tunnel::ToCoarseTime(time.time_since_epoch().count());
}

// The agent's FlowTable with its memory, and the share of each attachment that has entries.
class FlowStore {
 public:
  struct Attachment {
    FlowShare share;
    std::optional<tunnel::FlowTimeouts> timeouts;
    Time release_time = kNever;  // Of its entries, unless it is a VM's attachment by then.
  };

  // Keeps the entries of an earlier agent. `hash_seed` is random.
  FlowStore(FlowMemory memory, uint32_t max_entry_count_per_vm, uint64_t hash_seed);

  // See DecideOutbound().
  FlowVerdict TrackOutbound(const FlowPacket& packet, PacketTime time,
                            absl::FunctionRef<bool(bool is_first_packet)> admit);
  FlowVerdict TrackInbound(Time now, const FlowPacket& packet) {
    return DecideInbound(table_, packet, ToCoarseTime(now));
  }

  // Returns null if there is none.
  const FlowEntry* FindEntry(const FlowId& id) const;
  // Replaces the entry with the same id, or adds it if its share has room.
  void StoreEntry(const FlowEntry& entry);
  void EraseEntry(FlowIndex index);
  // Does nothing for a flow without an entry. tunnel::kAnySlice removes the redirect.
  void SetRedirect(const FlowId& id, SliceId slice);
  void EraseRedirects(absl::FunctionRef<bool(SliceId)> should_erase);
  void VisitEntries(absl::FunctionRef<void(const FlowEntry&)> visit) const;

  // Adds it if necessary.
  Attachment& GetAttachment(AttachmentKey key);
  std::map<AttachmentKey, Attachment>& attachments() { return attachments_; }
  FlowTable& table() { return table_; }
  const FlowTable& table() const { return table_; }

 private:
  // Makes another entry usable if all are in use.
  void GrowIfFull();

  const FlowMemory memory_;
  const uint32_t max_entry_count_per_vm_;
  FlowTable table_;
  std::map<AttachmentKey, Attachment> attachments_;
};

}  // namespace shardnat::host
