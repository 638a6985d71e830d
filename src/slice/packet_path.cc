#include "slice/packet_path.h"

#include "packet/special_address.h"

namespace shardnat::slice {

void PacketPath::ReceivePacket(Time now, TransitPacket& packet) {
  if (!packet.view.IsValid()) {
    context_.drops.Add(packet.view.kind == packet::PacketKind::kMalformed
                           ? Drop::kMalformedPacket
                           : Drop::kUnsupportedPacket);
  } else if (packet.IsOutbound() &&
             packet::IsSpecialPurposeAddress(packet.view.flow_destination.address)) {
    context_.drops.Add(Drop::kForbiddenDestination);
  } else if (packet.IsOutbound() && nat::IsTtlExpired(packet.view)) {
    emitter_.AnswerExpiredTtl(now, packet);
  } else if (packet.view.kind == packet::PacketKind::kFragment) {
    HandleFragment(now, packet);
  } else {
    ProcessPacket(now, packet);
  }
}

std::optional<packet::StoredPacket> ReassemblePacket(Time now, SliceContext& context,
                                                     nat::SessionTable& sessions,
                                                     TransitPacket& packet) {
  using Kind = packet::FragmentAccount::Kind;
  const Duration age = now - std::min(now, packet.header.history.first_arrival_time);
  bool* const is_copy = &packet.header.history.is_copy;
  std::optional<packet::StoredPacket> whole;
  if (packet.IsOutbound()) {
    whole = context.outbound_reassembler.AddFragment(
        now, {Kind::kTenant, ToNumber(packet.header.tenant)}, ToNumber(packet.header.vm),
        packet.view, /*flow_id=*/0, age, is_copy);
  } else {
    packet::FragmentAccount account{Kind::kRemoteAddress, packet.view.GetSourceAddress().value};
    nat::UdpAddressIndex& index = sessions.udp_address_index();
    if (const nat::Session* session = sessions.FindByReply(packet.view)) {
      account = {Kind::kTenant, ToNumber(session->tenant)};
    } else if (packet.view.GetFragmentOffset() == 0) {
      index.RecordUnmatchedFlow(packet.view, now + context.settings.reassembly.timeout);
    }
    whole = context.inbound_reassembler.AddFragment(now, account, /*sender=*/0, packet.view,
                                                    index.FindUniquePort(now, packet.view), age,
                                                    is_copy);
  }
  return whole;
}

void ReturnIncompletePackets(Time now, SliceContext& context, Emitter& emitter) {
  // They precede the worker's held packets, which a flood of fragments must not delay.
  constexpr size_t kMaxFragmentCount = 256;
  using Fragment = packet::Reassembler::WaitingFragment;
  const Time min_time = now - context.settings.first_packet_timeout;
  context.outbound_reassembler.TakeRecentPackets(
      min_time, kMaxFragmentCount, [&](const Fragment& fragment) {
        emitter.ReturnPacket({fragment.view,
                              {.vm = VmId{fragment.sender},
                               .tenant = TenantId{fragment.account.id},
                               .history = {fragment.first_arrival_time, fragment.is_copy}}});
      });
  context.inbound_reassembler.TakeRecentPackets(
      min_time, kMaxFragmentCount, [&](const Fragment& fragment) {
        emitter.ReturnPacket({fragment.view,
                              {.history = {fragment.first_arrival_time, fragment.is_copy}},
                              nat::Direction::kInbound});
      });
}

void PacketPath::HandleFragment(Time now, TransitPacket& packet) {
  std::optional<packet::StoredPacket> whole = ReassemblePacket(now, context_, sessions_, packet);
  if (!whole) return;
  packet.view = whole->GetView();
  if (std::exchange(packet.header.is_split, false)) packet.view.fragment_size = 0;
  ProcessPacket(now, packet);
}

void PacketPath::ProcessPacket(Time now, TransitPacket& packet) {
  if (packet.IsOutbound()) {
    ProcessOutbound(now, packet);
  } else {
    ProcessInbound(now, packet);
  }
}

void PacketPath::ProcessOutbound(Time now, TransitPacket& packet) {
  nat::Session* session = sessions_.FindByFlow(packet.GetFlow(), packet.likely_session);
  if (emitter_.TryDropCopy(packet, session)) return;
  if (session == nullptr) return lookups_.ContinueLookup(now, packet);
  if (const auto notice = ReadCloseNotice(packet)) {
    return close_notices_.ApplyNotice(now, packet.header.vm, *notice, session);
  }

  const tunnel::PacketMarks& marks = packet.header.marks;
  if (session->vm != packet.header.vm) {
    // A VM that has taken over an inside address cannot use its predecessor's session.
    if (!packet.CanOpenSession()) return lookups_.ContinueLookup(now, packet);
    if (session->status == nat::SessionStatus::kLive) {
      admission_.DisplaceSession(now, *session, nat::EndReason::kVmDetached);
    }
  } else if (session->status == nat::SessionStatus::kUnconfirmed) {
    nat::PacketTracker::ConfirmByPacket(*session, packet.view, packet.direction);
  } else if (session->status == nat::SessionStatus::kLive && packet.CanOpenSession() &&
             (marks.is_previous_closed || session->idle_state == nat::IdleState::kDormant) &&
             marks.connection_number > session->connection_number) {
    logger_.EndSession(now, *session);
  }
  if (session->status != nat::SessionStatus::kLive) return QueueForSession(now, packet, *session);
  UseSession(now, packet, *session);
}

void PacketPath::UseSession(Time now, TransitPacket& packet, nat::Session& session) {
  if (session.has_ended) {
    if (packet.CanOpenSession()) return admission_.AdmitPacket(now, packet);
    return context_.drops.Add(Drop::kOutboundWithoutSession);
  }
  if (tracker_.NeedsRenewal(now, session, packet.view)) {
    return renewal_waits_.QueueForRenewal(now, packet, session);
  }
  const tunnel::ConnectionNumber number = packet.header.marks.connection_number;
  if (packet.CanOpenSession() && !session.HasCommittedNumber(number)) {
    logger_.RaiseConnectionNumber(now, session, number);
    return wait_limiter_.QueuePacket(now, {WaitCause::kNumberCommit}, packet, log_.AppendBarrier());
  }
  tracker_.TrackPacket(now, session, packet.view, packet.direction);
  if (packet::IsIcmpError(packet.view, packet::IcmpError::kReachabilityAnswer)) {
    sessions_.lifetimes().RecordHostOutage(session, packet::GetReachabilityDuration(packet.view));
    return context_.activity.Add(Activity::kReachabilityQueryAnswered);
  }
  emitter_.TranslateOutbound(packet, session);
}

void PacketPath::ProcessInbound(Time now, TransitPacket& packet) {
  nat::Session* session = sessions_.FindByReply(packet.view);
  if (session == nullptr) {
    if (sessions_.GetPortSpace().Contains(packet.view.flow_destination)) {
      table_.closure().RecordUnmatchedPacket(now, packet.view, log_);
    }
    context_.drops.Add(Drop::kInboundWithoutSession);
    return;
  }
  packet.header.tenant = session->tenant;
  if (session->status == nat::SessionStatus::kUnconfirmed) {
    nat::PacketTracker::ConfirmByPacket(*session, packet.view, packet.direction);
  }
  if (session->status == nat::SessionStatus::kUnconfirmed) {
    QueueForSession(now, packet, *session);
  } else if (!session->CanTranslate() || nat::PacketTracker::IsVmUnreachable(*session)) {
    context_.drops.Add(Drop::kInboundWithoutSession);
  } else if (nat::IsTtlExpired(packet.view)) {
    emitter_.AnswerExpiredTtl(now, packet);
  } else if (tracker_.NeedsRenewal(now, *session, packet.view)) {
    renewal_waits_.QueueForRenewal(now, packet, *session);
  } else {
    tracker_.TrackPacket(now, *session, packet.view, packet.direction);
    emitter_.TranslateInbound(packet, *session);
  }
}

void PacketPath::QueueForSession(Time now, TransitPacket& packet, const nat::Session& session) {
  packet.likely_session = sessions_.GetId(session);
  wait_limiter_.QueuePacket(now, {WaitCause::kSessionCommit, packet.likely_session}, packet);
}

}  // namespace shardnat::slice
