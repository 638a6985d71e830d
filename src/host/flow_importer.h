#pragma once

#include <map>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "host/exported_flows.h"
#include "host/flow_store.h"

namespace shardnat::host {

// The state of connections and DNS exchanges is final, and exported, only if `has_ended`.
ExportedFlows ExportFlows(const FlowStore& flows, AttachmentKey attachment, bool has_ended,
                          ExportPage page = {});

// Adds the entries of a VM's previous attachment, which replace none. A move starts the next
// attachment before it ends that one, so packets arrive before the entries. The importer keeps
// those that find no entry, and applies them to the imported one.
class FlowImporter {
 public:
  static constexpr Duration kImportTimeout = 30s;  // After the last request.

  // `flows` must outlive the importer.
  explicit FlowImporter(FlowStore& flows) : flows_(flows) {}

  // Must precede the first packet of `attachment`.
  void StartImport(Time now, AttachmentKey attachment);
  void RecordPacketWithoutEntry(const FlowPacket& packet, packet::Direction direction);
  // Returns the number of flows that have found no room. Ignores `exported.connections` outside an
  // import. In a busy table, it erases the same flows' entries of the VM's `ended_attachments`.
  uint32_t ImportFlows(Time now, AttachmentKey attachment, const ExportedFlows& exported,
                       std::span<const AttachmentKey> ended_attachments = {});
  // Returns false if the import has expired, or was started by an earlier agent. It can be
  // repeated.
  bool FinishImport(AttachmentKey attachment);
  // Must be called regularly.
  void ExpireImports(Time now);

 private:
  using PacketLog = std::vector<std::pair<FlowPacket, packet::Direction>>;
  struct Import {
    Time deadline;
    bool is_finished = false;
    absl::flat_hash_map<std::pair<Tuple, packet::Protocol>, PacketLog> logs;
  };

  // Returns null outside an unfinished import.
  Import* FindImport(AttachmentKey attachment);
  // Returns nothing for another format version.
  static std::optional<FlowEntry> RestoreConnection(Time now, AttachmentKey attachment,
                                                    const Import& import,
                                                    const ExportedConnection& connection);
  void EraseEndedEntries(FlowId id, std::span<const AttachmentKey> ended_attachments);
  void MergeConnection(const FlowEntry& entry);

  FlowStore& flows_;
  std::map<AttachmentKey, Import> imports_;
};

}  // namespace shardnat::host
