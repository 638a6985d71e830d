#include "slice/buddy_packet_path.h"

#include "slice/emitter.h"
#include "slice/packet_path.h"

namespace shardnat::slice {
namespace {

// Returns null unless `packet` can be translated without a change of its session.
const nat::Session* FindUsableSession(ReplicatedTable& table, const TransitPacket& packet) {
  using packet::PacketKind;
  const PacketKind kind = packet.view.kind;
  // Only the owner tracks segments, and an outbound error can be a message of the host agent.
  if (kind == PacketKind::kTcp || (kind == PacketKind::kIcmpError && packet.IsOutbound()) ||
      nat::IsTtlExpired(packet.view) || table.refused_packets().ContainsCopyOf(packet)) {
    return nullptr;
  }
  const nat::Session* session = packet.IsOutbound() ? table.sessions().FindByFlow(packet.GetFlow())
                                                    : table.sessions().FindByReply(packet.view);
  if (session == nullptr || session->status != nat::SessionStatus::kLive || session->is_expiring ||
      session->NeedsRenewalFor(packet.view)) {
    return nullptr;
  }
  const bool is_of_its_vm = packet.IsOutbound() ? session->vm == packet.header.vm
                                                : !table.nat().tracker().IsVmUnreachable(*session);
  return is_of_its_vm ? session : nullptr;
}

}  // namespace

bool TryTranslateAsBuddy(Time now, SliceContext& context, ReplicatedTable& table,
                         TransitPacket& packet) {
  if (!packet.view.IsValid()) return false;
  Emitter emitter(context, table);
  if (packet.view.kind == packet::PacketKind::kFragment) {
    std::optional<packet::StoredPacket> whole =
        ReassemblePacket(now, context, table.sessions(), packet);
    if (!whole) return true;
    packet.view = whole->GetView();
    if (!TryTranslateAsBuddy(now, context, table, packet)) emitter.ReturnPacket(packet);
    return true;
  }
  const nat::Session* session = FindUsableSession(table, packet);
  if (session == nullptr) return false;
  // The owner gets this with the buddy's activity, and so expires no session too early.
  table.nat().expiry().RecordUnseenPackets(now);
  if (packet.IsOutbound()) {
    emitter.TranslateOutbound(packet, *session);
  } else {
    emitter.TranslateInbound(packet, *session);
  }
  return true;
}

}  // namespace shardnat::slice
