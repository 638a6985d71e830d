#pragma once

#include <map>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "host/exported_flows.h"
#include "host/flow_store.h"

namespace shardnat::host {

// The state of connections and DNS exchanges is final, and exported, only if `has_ended`.
ExportedFlows ExportFlows(const FlowStore& flows, AttachmentKey attachment, bool has_ended);

// Adds the entries of a VM's previous attachment, which replace none. A move starts the next
// attachment before it ends that one, so packets arrive before the entries. The importer keeps
// those that find no entry, and applies them to the imported one.
class FlowImporter {
 public:
  static constexpr Duration kImportTimeout = 30s;

  // `flows` must outlive the importer.
  explicit FlowImporter(FlowStore& flows) : flows_(flows) {}

  // Must precede the first packet of `attachment`.
  void StartImport(Time now, AttachmentKey attachment);
  void RecordPacketWithoutEntry(const FlowPacket& packet, packet::Direction direction);
  // Ignores `exported.connections` outside an import.
  void ImportFlows(Time now, AttachmentKey attachment, const ExportedFlows& exported);
  // Returns false if the import has expired, or was started by an earlier agent.
  bool FinishImport(AttachmentKey attachment) { return imports_.erase(attachment) > 0; }
  // Must be called regularly.
  void ExpireImports(Time now);

 private:
  using PacketLog = std::vector<std::pair<FlowPacket, packet::Direction>>;
  struct Import {
    Time deadline;
    absl::flat_hash_map<std::pair<Tuple, packet::Protocol>, PacketLog> logs;
  };

  void ImportConnection(Time now, AttachmentKey attachment, const Import& import,
                        const ExportedConnection& connection);

  FlowStore& flows_;
  std::map<AttachmentKey, Import> imports_;
};

}  // namespace shardnat::host
