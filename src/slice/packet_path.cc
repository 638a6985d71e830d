#include "slice/packet_path.h"

namespace shardnat::slice {

void PacketPath::ReceivePacket(Time now, TransitPacket& packet) {
  const std::optional<PacketVerdict> verdict = JudgeArrival(packet);
  verdict ? ExecuteVerdict(now, *verdict, packet, /*session=*/nullptr) : ProcessPacket(now, packet);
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
  nat::Session* session = nullptr;
  if (packet.IsOutbound()) {
    session = sessions_.FindByFlow(packet.GetFlow(), packet.likely_session);
    if (emitter_.TryDropCopy(packet, session)) return;
  } else {
    session = sessions_.FindByReply(packet.view);
    if (session != nullptr) packet.header.tenant = session->tenant;
  }
  if (session != nullptr) ChangeSession(now, packet, *session);
  ExecuteVerdict(now, JudgePacket(packet, session), packet, session);
}

void PacketPath::ChangeSession(Time now, const TransitPacket& packet, nat::Session& session) {
  switch (PlanSessionChange(packet, &session)) {
    case SessionChange::kNone:
      break;
    case SessionChange::kConfirmIfProven:
      nat::PacketTracker::ConfirmByPacket(session, packet.view, packet.direction);
      break;
    case SessionChange::kDisplace:
      admission_.DisplaceSession(now, session, nat::EndReason::kVmDetached);
      break;
    case SessionChange::kEnd: {
      const bool is_closed =
          packet.header.marks.is_previous_closed || session.idle_state != nat::IdleState::kDormant;
      const auto reason = is_closed ? nat::EndReason::kClosed : nat::EndReason::kIdleTimeout;
      logger_.EndSession(now, session, reason);
      break;
    }
  }
  if (session.CanTranslate()) tracker_.AdoptIfOutdated(now, session);
}

void PacketPath::WaitForNumber(Time now, TransitPacket& packet, nat::Session& session) {
  // A change that cannot be committed would stall the flow that the session has now.
  if (log_.HasBuddy()) {
    if (const auto number = PlanNumberChange(packet, session)) {
      logger_.RaiseConnectionNumber(now, session, *number);
    }
  }
  // It then waits once more, or its flow would be established and still depend on the buddy.
  packet.is_tag_deferred = !log_.HasBuddy() && !packet.has_passed_barrier;
  wait_limiter_.QueuePacket(now, {WaitCause::kNumberCommit}, packet, log_.AppendBarrier());
}

void PacketPath::HandleHostAnswer(Time now, const TransitPacket& answer, nat::Session& session) {
  context_.activity.Add(Activity::kReachabilityQueryAnswered);
  tracker_.TrackPacket(now, session, answer.view, answer.direction);
  sessions_.lifetimes().RecordHostOutage(session, packet::GetReachabilityDuration(answer.view));
  const tunnel::FlowTag tag = answer.header.marks.flow_tag;
  // Only the agent's direct answer describes the flow's entry.
  const bool has_no_entry = answer.header.marks.is_previous_closed;
  if (has_no_entry || (tag != tunnel::kUnknownFlowTag && !MayHaveLiveFlow(session, tag))) {
    table_.nat().expiry().HandleFlowEnd(now, session, emitter_);
  }
  renewal_waits_.HandleHostAnswer(now, tag, session);
}

void PacketPath::ExecuteVerdict(Time now, PacketVerdict verdict, TransitPacket& packet,
                                nat::Session* session) {
  const auto get_session = [session]() -> nat::Session& {
    SHARDNAT_CHECK(session != nullptr);
    return *session;
  };
  switch (verdict) {
    case PacketVerdict::kTranslate:
      tracker_.TrackPacket(now, get_session(), packet.view, packet.direction);
      return packet.IsOutbound() ? emitter_.TranslateOutbound(packet, get_session())
                                 : emitter_.TranslateInbound(packet, get_session());
    case PacketVerdict::kReassemble:
      return HandleFragment(now, packet);
    case PacketVerdict::kLookUp:
      return lookups_.ContinueLookup(now, packet);
    case PacketVerdict::kAdmit:
      return admission_.AdmitPacket(now, packet);
    case PacketVerdict::kRejectEndedFlow:
      return lookups_.RejectEndedFlow(now, packet);
    case PacketVerdict::kApplyCloseNotice:
      return close_notices_.ApplyNotice(now, packet.header.vm, ReadCloseNotice(packet).value(),
                                        session);
    case PacketVerdict::kRecordHostOutage:
      return HandleHostAnswer(now, packet, get_session());
    case PacketVerdict::kAnswerExpiredTtl:
      return emitter_.AnswerExpiredTtl(now, packet);
    case PacketVerdict::kWaitForHost:
      emitter_.SendReachabilityQuery(get_session(), /*idle_duration=*/0s);
      [[fallthrough]];
    case PacketVerdict::kWaitForSession:
      packet.likely_session = sessions_.GetId(get_session());
      return wait_limiter_.QueuePacket(now, {WaitCause::kSessionCommit, packet.likely_session},
                                       packet);
    case PacketVerdict::kWaitForRenewal:
      return renewal_waits_.QueueForRenewal(now, packet, get_session());
    case PacketVerdict::kWaitForNumber:
      return WaitForNumber(now, packet, get_session());
    case PacketVerdict::kDropMalformed:
      return context_.drops.Add(Drop::kMalformedPacket);
    case PacketVerdict::kDropUnsupported:
      return context_.drops.Add(Drop::kUnsupportedPacket);
    case PacketVerdict::kDropForbidden:
      return context_.drops.Add(Drop::kForbiddenDestination);
    case PacketVerdict::kDropUnmatchedReply:
      if (sessions_.GetPortSpace().Contains(packet.view.flow_destination)) {
        table_.closure().RecordUnmatchedPacket(now, packet.view, log_);
      }
      return context_.drops.Add(Drop::kInboundWithoutSession);
    case PacketVerdict::kDropForUnusableSession:
      return context_.drops.Add(Drop::kInboundWithoutSession);
  }
}

}  // namespace shardnat::slice
