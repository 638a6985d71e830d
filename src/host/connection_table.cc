#include "host/connection_table.h"

namespace shardnat::host {
namespace {

// A connection with a full log keeps the state that this host has inferred from its segments.
constexpr size_t kMaxLoggedSegmentCount = 16;
// An import that would log more connections is abandoned.
constexpr size_t kMaxLoggedConnectionCount = 131'072;

FlowTableKey MakeKey(AttachmentKey attachment, Endpoint inside, Endpoint remote) {
  return {attachment,
          uint64_t{remote.address.value} << 32 | uint64_t{remote.port} << 16 | inside.port};
}

FlowTableKey MakeKey(const wire::Attachment& vm, Endpoint inside, Endpoint remote) {
  return MakeKey(MakeAttachmentKey(vm.vm, vm.move_counter), inside, remote);
}

}  // namespace

bool ConnectionTable::TrackPacket(Time now, const wire::Attachment& vm,
                                  const packet::PacketView& packet, packet::Direction direction) {
  if (packet.kind != packet::PacketKind::kTcp) return true;
  const bool is_outbound = direction == packet::Direction::kOutbound;
  const FlowTableKey key = is_outbound ? MakeKey(vm, packet.flow_source, packet.flow_destination)
                                       : MakeKey(vm, packet.flow_destination, packet.flow_source);
  const Segment segment = ReadSegment(now, packet, direction);
  LogSegment(key, segment);
  const Entry* entry = table_.FindEntry(key);
  if (entry == nullptr && !is_outbound) return true;
  Connection connection = entry == nullptr ? Connection() : entry->value;
  const bool is_forwarded = !connection.RepeatsRedundantAck(segment);
  connection.TrackSegment(segment);
  table_.WriteEntry(now, key, connection);
  return is_forwarded;
}

packet::ConnectionReport ConnectionTable::GetReport(const wire::Attachment& vm,
                                                    const packet::FlowKey& flow) const {
  const Entry* entry = table_.FindEntry(MakeKey(vm, flow.inside, flow.remote));
  return entry == nullptr ? packet::ConnectionReport() : entry->value.GetReport();
}

bool ConnectionTable::IsPacketObsolete(AttachmentKey sender,
                                       const packet::PacketView& packet) const {
  if (packet.kind != packet::PacketKind::kTcp) return false;
  const Entry* entry =
      table_.FindEntry(MakeKey(sender, packet.flow_source, packet.flow_destination));
  return entry != nullptr &&
         entry->value.IsSegmentObsolete(ReadSegment(Time(), packet, packet::Direction::kOutbound));
}

std::vector<ExportedConnection> ConnectionTable::ExportConnections(AttachmentKey attachment) const {
  std::vector<ExportedConnection> connections;
  table_.VisitEntries(attachment, [&](const Entry& entry) {
    connections.emplace_back(entry.key.tuple, entry.value.Serialize());
  });
  return connections;
}

void ConnectionTable::StartImport(Time now, AttachmentKey attachment) {
  imports_[attachment].deadline = now + kImportTimeout;
}

void ConnectionTable::LogSegment(const FlowTableKey& key, const Segment& segment) {
  if (!IsImporting(key.attachment)) return;
  auto& segments_by_tuple = imports_.at(key.attachment).segments_by_tuple;
  std::vector<Segment>& segments = segments_by_tuple[key.tuple];
  if (segments.size() < kMaxLoggedSegmentCount) segments.push_back(segment);
  if (segments_by_tuple.size() > kMaxLoggedConnectionCount) FinishImport(key.attachment);
}

void ConnectionTable::ImportConnections(Time now, AttachmentKey attachment,
                                        std::span<const ExportedConnection> connections) {
  if (!IsImporting(attachment)) return;
  const auto& segments_by_tuple = imports_.at(attachment).segments_by_tuple;
  for (const auto& [tuple, serialized] : connections) {
    Connection connection = Connection::Deserialize(serialized);
    if (const auto log = segments_by_tuple.find(tuple); log != segments_by_tuple.end()) {
      if (log->second.size() == kMaxLoggedSegmentCount) continue;
      for (const Segment& segment : log->second) connection.TrackSegment(segment);
    }
    table_.WriteEntry(now, {attachment, tuple}, connection);
  }
}

void ConnectionTable::ExpireImports(Time now) {
  std::erase_if(imports_, [&](const auto& entry) { return now >= entry.second.deadline; });
}

}  // namespace shardnat::host
