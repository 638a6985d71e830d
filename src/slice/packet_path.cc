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
    ProcessOutbound(now, packet, sessions_.FindByFlow(packet.GetFlow()));
  } else {
    ProcessInbound(now, packet);
  }
}

void PacketPath::ProcessOutbound(Time now, TransitPacket& packet, nat::Session* session,
                                 bool follows_commit) {
  if (const auto notice = ReadCloseNotice(packet); notice && session != nullptr) {
    return close_notices_.ApplyNotice(now, packet.header.vm, *notice, session);
  }
  if (emitter_.TryDropCopy(packet, session)) return;
  // A VM that has taken over an inside address cannot use its predecessor's session.
  const bool is_of_other_vm = session != nullptr && session->vm != packet.header.vm;
  if (session == nullptr || (is_of_other_vm && !packet.CanOpenSession())) {
    lookups_.ContinueLookup(now, packet);
    return;
  }
  if (packet.view.IsInitialSyn() && !is_of_other_vm &&
      tracker_.IsReplayedSyn(now, *session, packet.view)) {
    return context_.drops.Add(Drop::kReplayedSyn);
  }
  const tunnel::PacketMarks& marks = packet.header.marks;
  if (session->status == nat::SessionStatus::kLive) {
    if (is_of_other_vm) {
      logger_.Delete(*session);
    } else if (packet.CanOpenSession() && marks.is_previous_closed &&
               marks.connection_number > session->connection_number) {
      logger_.EndSession(now, *session);
    } else if (!session->has_ended && session->IsReopenedBy(packet.view)) {
      const bool may_have_copy = packet.header.history.IsExpired(now, nat::kTickDuration);
      tracker_.Reopen(now, *session, may_have_copy);
      follows_commit = false;
    }
  } else if (session->status == nat::SessionStatus::kUnconfirmed && !is_of_other_vm) {
    nat::PacketTracker::ConfirmByPacket(*session, packet.view, packet.direction);
  }
  if (session->status != nat::SessionStatus::kLive) {
    QueueForSession(now, packet, *session);
    return;
  }
  if (session->has_ended) {
    if (packet.CanOpenSession()) return admission_.AdmitPacket(now, packet);
    return context_.drops.Add(Drop::kOutboundWithoutSession);
  }
  if (tracker_.NeedsRenewal(now, *session, packet.view)) {
    return update_waits_.QueueForRenewal(now, packet, *session);
  }
  if (packet.CanOpenSession() && !session->HasCommittedNumber(marks.connection_number)) {
    logger_.RaiseConnectionNumber(now, *session, marks.connection_number);
    return wait_limiter_.QueuePacket(now, {WaitCause::kReuseBarrier}, packet, log_.AppendBarrier());
  }
  if (!follows_commit && session->MayBeRestartedBy(packet.view)) {
    // The other replica may have seen the previous connection close, and would expire this one.
    logger_.LogUpdate(now, *session);
    wait_limiter_.QueuePacket(now, {WaitCause::kReuseBarrier}, packet, log_.AppendBarrier());
    return;
  }
  TrackPacket(now, packet, *session);
  if (packet::IsIcmpError(packet.view, packet::IcmpError::kReachabilityAnswer)) {
    sessions_.lifetimes().RecordHostOutage(*session, packet::GetReachabilityDuration(packet.view));
    if (const auto answer = packet::ReadConnectionProbe(packet.view)) {
      if (const auto activity = table_.fast_table().ReadActivity(now, sessions_.GetId(*session))) {
        tracker_.TrackActivity(now, *session, *activity);
      }
      const bool has_closed = tracker_.TrackProbeAnswer(now, *session, *answer);
      return context_.activity.Add(Activity::kKeepaliveReset, has_closed);
    }
    tracker_.TrackAnswerWithoutReport(now, *session);
    return context_.activity.Add(Activity::kReachabilityQueryAnswered);
  }
  emitter_.TranslateOutbound(packet, *session);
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
  } else if (!session->CanTranslate() || tracker_.IsVmUnreachable(*session)) {
    context_.drops.Add(Drop::kInboundWithoutSession);
  } else if (nat::IsTtlExpired(packet.view)) {
    emitter_.AnswerExpiredTtl(now, packet);
  } else if (tracker_.NeedsRenewal(now, *session, packet.view)) {
    update_waits_.QueueForRenewal(now, packet, *session);
  } else {
    // Only the SYN-ACK that establishes the session, because anyone can spoof later ones.
    const nat::SessionId id = sessions_.GetId(*session);
    if (packet.view.HasTcpFlag(packet::tcp::kSyn) && (session->flow_state & nat::kAnswered) == 0) {
      table_.fast_table().HoldSession(id);
    }
    TrackPacket(now, packet, *session);
    if (!update_waits_.DelayForHandshake(now, packet, *session)) {
      table_.fast_table().ReleaseSession(id);
      emitter_.TranslateInbound(packet, *session);
    }
  }
}

void PacketPath::TrackPacket(Time now, const TransitPacket& packet, nat::Session& session) {
  // The tracker compares a segment with those before it, which the fast path may have translated.
  if (packet.view.kind == packet::PacketKind::kTcp) {
    FastTable& fast_table = table_.fast_table();
    const nat::SessionId id = sessions_.GetId(session);
    if (const auto activity = fast_table.ReadActivity(now, id)) {
      if (packet.IsOutbound()) fast_table.ClearVmSequenceNumbers(id);
      tracker_.TrackActivity(now, session, *activity);
    }
  }
  tracker_.TrackPacket(now, session, packet.view, packet.direction);
  // The fast path has not seen this FIN, and may translate its acknowledgment.
  if (packet.view.HasTcpFlag(packet::tcp::kFin)) {
    table_.fast_table().RequestEvents(sessions_.GetId(session));
  }
}

void PacketPath::QueueForSession(Time now, const TransitPacket& packet,
                                 const nat::Session& session) {
  wait_limiter_.QueuePacket(now, {WaitCause::kSessionCommit, sessions_.GetId(session)}, packet);
}

}  // namespace shardnat::slice
