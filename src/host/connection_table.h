#pragma once

#include <map>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/time.h"
#include "host/connection.h"
#include "host/flow_table.h"
#include "wire/attachment.h"

namespace shardnat::host {

// The most recently active TCP connections of the host's VMs, open or closed.
class ConnectionTable {
 public:
  using Entry = FlowTable<Connection>::Entry;
  static_assert(sizeof(Entry) == 64);
  static constexpr Duration kImportTimeout = 30s;

  // See FlowTable for `entries`.
  ConnectionTable(std::span<Entry> entries, AttachmentPredicate is_attached)
      : table_(entries, std::move(is_attached)) {}

  // Call it with every valid `packet` that `vm` sends or receives, before forwarding it. Returns
  // false if it must be dropped: see Connection::RepeatsRedundantAck().
  bool TrackPacket(Time now, const wire::Attachment& vm, const packet::PacketView& packet,
                   packet::Direction direction);
  // A `flow` that is not in the table is ConnectionState::kUnknown.
  packet::ConnectionReport GetReport(const wire::Attachment& vm, const packet::FlowKey& flow) const;
  // See Connection::IsSegmentObsolete(). False for a `packet` of no connection in the table.
  bool IsPacketObsolete(AttachmentKey sender, const packet::PacketView& packet) const;

  // A move attaches a VM before it ends the previous attachment, whose connections are final only
  // then. So the new host logs the segments from StartImport() on, which must precede the first
  // one, and applies them to the imported connections. Without an import, those are ignored.
  std::vector<ExportedConnection> ExportConnections(AttachmentKey attachment) const;
  void StartImport(Time now, AttachmentKey attachment);
  void ImportConnections(Time now, AttachmentKey attachment,
                         std::span<const ExportedConnection> connections);
  void FinishImport(AttachmentKey attachment) { imports_.erase(attachment); }
  bool IsImporting(AttachmentKey attachment) const { return imports_.contains(attachment); }
  // Must be called regularly.
  void ExpireImports(Time now);

 private:
  struct Import {
    Time deadline;
    absl::flat_hash_map<uint64_t, std::vector<Segment>> segments_by_tuple;
  };

  void LogSegment(const FlowTableKey& key, const Segment& segment);

  FlowTable<Connection> table_;
  std::map<AttachmentKey, Import> imports_;
};

}  // namespace shardnat::host
