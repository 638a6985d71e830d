#include "slice/buddy_packet_path.h"

#include "slice/emitter.h"
#include "slice/home_group.h"
#include "slice/packet_path.h"

namespace shardnat::slice {
namespace {

// Whether `packet` can be translated without a change of its `session`.
bool CanTranslate(const TransitPacket& packet, const nat::Session& session) {
  using packet::PacketKind;
  const PacketKind kind = packet.view.kind;
  // The owner may have ended the session because no SYN of it has left, in a record that is late.
  if (packet.IsOutbound() && packet.view.IsInitialSyn()) return false;
  // An outbound error can be a message of the host agent.
  if ((packet.IsOutbound() &&
       (kind == PacketKind::kIcmpError || !session.HasCommittedFlow(packet.header.marks))) ||
      !session.CanTranslate() || session.is_expiring ||
      session.idle_state != nat::IdleState::kCurrent) {
    return false;
  }
  return packet.IsOutbound() ? session.vm == packet.header.vm
                             : !nat::PacketTracker::IsVmUnreachable(session);
}

// Returns the header with which `packet`, which has no session here, looks for one on another
// slice. Such a step concludes nothing, so it is as safe as on a deposed owner. A dedicated group's
// miss needs a barrier.
std::optional<PacketHeader> PlanRelay(SliceContext& context, const ReplicatedTable& table,
                                      const TransitPacket& packet) {
  if (!packet.IsOutbound() || packet.view.IsInitialSyn() || context.IsDedicated() ||
      (packet.header.flags & (kIsReferred | kIsReturned)) != 0 ||
      packet.header.group_miss == kAwaitsGroupMiss || packet.header.hop_count >= kMaxHopCount) {
    return std::nullopt;
  }
  if (const ReferralTable::Entry* entry = table.referrals().Find(packet.GetFlow())) {
    PacketHeader header = packet.header;
    header.map_version = table.GetVersionFloor();
    SetReferralRoute(entry->referral.slice, kIsReferred, {context.id, entry->referral.id}, header);
    return header;
  }
  const MapVersion version_floor =
      std::max({table.GetVersionFloor(), placement::GetVersion(context.map),
                packet.IsRelayed() ? packet.header.map_version : 0});
  const LookupStep step = PlanLookupStep(context.id, context.map.get(), version_floor,
                                         HolderSummaries(context), packet);
  if (const auto query = PlanGroupQuery(context.id, table.addresses(), packet, step)) {
    return query->next_header;
  }
  if (step.action != LookupAction::kRelay || step.is_repetition) return std::nullopt;
  return step.next_header;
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
  if (nat::IsTtlExpired(packet.view)) return false;
  const nat::Session* session = packet.IsOutbound() ? table.sessions().FindByFlow(packet.GetFlow())
                                                    : table.sessions().FindByReply(packet.view);
  // A partial table may lack the session, or the referral that leads to it.
  if (session == nullptr && table.IsPartial()) return false;
  if (packet.IsOutbound() && emitter.TryDropCopy(packet, session)) return true;
  if (session == nullptr) {
    const std::optional<PacketHeader> header = PlanRelay(context, table, packet);
    if (header) emitter.RelayPacket({packet.view, *header});
    return header.has_value();
  }
  if (!CanTranslate(packet, *session)) return false;
  // The owner gets this with the buddy's activity, and so expires no session too early.
  table.sessions().lifetimes().RecordUnseenPackets(now);
  if (packet.IsOutbound()) {
    emitter.TranslateOutbound(packet, *session);
  } else {
    emitter.TranslateInbound(packet, *session);
  }
  return true;
}

}  // namespace shardnat::slice
