#include "slice/packet_verdict.h"

#include "fastpath/copy_rules.h"
#include "nat/packet_tracker.h"
#include "nat/translator.h"
#include "packet/responses.h"
#include "packet/special_address.h"
#include "slice/close_notices.h"

namespace shardnat::slice {
namespace {

using nat::SessionStatus;

bool IsFlowConfirmed(const TransitPacket& packet, const nat::Session& session) {
  if (session.HasCommittedFlow(packet.header.marks)) return true;
  return packet.has_passed_barrier && !PlanNumberChange(packet, session);
}

PacketVerdict JudgeOutbound(const TransitPacket& packet, const nat::Session* session) {
  using enum PacketVerdict;
  if (session == nullptr) return kLookUp;
  if (ReadCloseNotice(packet)) return kApplyCloseNotice;
  const bool can_open = packet.CanOpenSession();
  if (session->vm != packet.header.vm && !can_open) return kLookUp;
  if (session->status != SessionStatus::kLive) return kWaitForSession;
  SHARDNAT_CHECK(session->vm == packet.header.vm);
  if (session->has_ended) return can_open ? kAdmit : kRejectEndedFlow;
  if (NeedsRenewalFor(*session, packet.view)) {
    const bool may_have_expired = session->idle_state == nat::IdleState::kDormant && !can_open &&
                                  packet.header.marks.flow_tag != session->GetFlowTag();
    return may_have_expired ? kWaitForHost : kWaitForRenewal;
  }
  if (packet.view.kind != packet::PacketKind::kIcmpError && !IsFlowConfirmed(packet, *session)) {
    return kWaitForNumber;
  }
  if (packet::IsIcmpError(packet.view, packet::IcmpError::kReachabilityAnswer)) {
    return kRecordHostOutage;
  }
  return IsErrorForStaleSession(*session, packet.view) ? kRejectEndedFlow : kTranslate;
}

PacketVerdict JudgeInbound(const TransitPacket& reply, const nat::Session* session) {
  using enum PacketVerdict;
  if (session == nullptr) return kDropUnmatchedReply;
  if (!session->CanTranslate() || nat::PacketTracker::IsVmUnreachable(*session) ||
      IsErrorForStaleSession(*session, reply.view)) {
    return kDropForUnusableSession;
  }
  if (nat::IsTtlExpired(reply.view)) return kAnswerExpiredTtl;
  if (!NeedsRenewalFor(*session, reply.view)) return kTranslate;
  return session->idle_state == nat::IdleState::kDormant ? kWaitForHost : kWaitForRenewal;
}

}  // namespace

std::optional<PacketVerdict> JudgeArrival(const TransitPacket& packet) {
  using enum PacketVerdict;
  const packet::PacketView& view = packet.view;
  if (!view.IsValid()) {
    return view.kind == packet::PacketKind::kMalformed ? kDropMalformed : kDropUnsupported;
  }
  if (packet.IsOutbound()) {
    if (packet::IsSpecialPurposeAddress(view.flow_destination.address)) return kDropForbidden;
    if (nat::IsTtlExpired(view)) return kAnswerExpiredTtl;
  }
  if (view.kind == packet::PacketKind::kFragment) return kReassemble;
  return std::nullopt;
}

SessionChange PlanSessionChange(const TransitPacket& packet, const nat::Session* session) {
  using enum SessionChange;
  if (session == nullptr || ReadCloseNotice(packet)) return kNone;
  const bool is_of_other_vm = packet.IsOutbound() && session->vm != packet.header.vm;
  if (session->status == SessionStatus::kUnconfirmed && !is_of_other_vm) return kConfirmIfProven;
  if (session->status != SessionStatus::kLive || !packet.CanOpenSession()) return kNone;
  if (is_of_other_vm) return kDisplace;
  const tunnel::PacketMarks& marks = packet.header.marks;
  const bool is_dormant = session->idle_state == nat::IdleState::kDormant;
  if (marks.connection_number > session->connection_number) {
    return marks.is_previous_closed || is_dormant ? kEnd : kNone;
  }
  const bool is_same_flow =
      marks.connection_number.IsSet() ||
      (marks.flow_tag == session->GetFlowTag() && marks.flow_tag != tunnel::kUnknownFlowTag);
  return is_dormant && !is_same_flow ? kEnd : kNone;
}

std::optional<tunnel::ConnectionNumber> PlanNumberChange(const TransitPacket& packet,
                                                         const nat::Session& session) {
  // Packets with two tags would otherwise replace each other's without end.
  if (packet.has_passed_barrier && !packet.is_tag_deferred &&
      packet.header.marks.flow_tag != tunnel::kUnknownFlowTag) {
    return std::nullopt;
  }
  tunnel::PacketMarks marks = packet.header.marks;
  marks.is_answered = false;  // The packet does not open the session.
  const tunnel::ConnectionNumber number =
      packet.CanOpenSession() ? fastpath::GetSessionNumber(marks, session.connection_number)
                              : session.connection_number;
  if (number == session.connection_number && !session.is_number_uncommitted) return std::nullopt;
  return number;
}

PacketVerdict JudgePacket(const TransitPacket& packet, const nat::Session* session) {
  return packet.IsOutbound() ? JudgeOutbound(packet, session) : JudgeInbound(packet, session);
}

}  // namespace shardnat::slice
