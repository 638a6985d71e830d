#include "slice/packet_path.h"

#include <algorithm>
#include <array>
#include <functional>
#include <new>

#include "packet/special_address.h"
#include "slice/lookup.h"
#include "wire/records.h"

namespace shardnat::slice {
namespace {

// The number of packets whose cache misses overlap.
constexpr size_t kBatchSize = 32;
// Each shard configures its own port range.
constexpr uint64_t kMaxPortsPerAddress = 65'535;

nat::Inheritance GetInheritance(replication::OwnershipCause cause, const replication::Log& log,
                                const Settings& settings) {
  if (cause != replication::OwnershipCause::kTakeover) return nat::Inheritance::kComplete;
  // The last quarter of the timeout is a margin for transit time and clock drift.
  return log.GetInheritedLag() > settings.handshake_commit_timeout * 3 / 4
             ? nat::Inheritance::kLagging
             : nat::Inheritance::kRecent;
}

}  // namespace

PacketPath::PacketPath(Time now, Epoch epoch, replication::OwnershipCause cause,
                       SliceContext& context, ReplicatedTable& table, replication::Log& log)
    : context_(context),
      table_(table),
      sessions_(table.sessions()),
      logger_(table.nat().logger()),
      tracker_(table.nat().tracker()),
      log_(log),
      queues_(context.settings.max_waiting_bytes),
      emitter_(context, table, epoch),
      admission_(context, epoch, log, table, queues_, emitter_, *this),
      summary_source_(context, epoch),
      holder_scan_(context, table, log, summary_source_),
      holder_summaries_(context),
      overflow_(context, epoch, table, log) {
  table.StartOwning(now, GetInheritance(cause, log, context.settings), context.lease, log, *this);
  if (cause == replication::OwnershipCause::kReset) {
    table.closure().Close(now, epoch, log);
    table.referrals().SetComplete(false, log);
  }
  HandleMapChange();
}

void PacketPath::HandleMapChange() {
  RaiseVersionFloor(placement::GetVersion(context_.map));
  if (!context_.map) return;
  holder_summaries_.HandleMapChange();
  overflow_.HandleMapChange();
  quota::SliceCapacities slices;
  for (const placement::SliceEntry& entry : context_.map->slices()) {
    slices[entry.id] = entry.prefix.GetAddressCount() * kMaxPortsPerAddress;
  }
  admission_.quotas().SetMap(context_.map->version(), std::move(slices));
}

void PacketPath::RaiseVersionFloor(MapVersion version) {
  table_.RaiseVersionFloor(version);
  if (table_.GetVersionFloor() > placement::GetVersion(context_.map)) {
    context_.output.RequestMap(table_.GetVersionFloor());
  }
}

bool PacketPath::HasCurrentMap() const {
  return context_.map && context_.map->version() >= table_.GetVersionFloor();
}

Time PacketPath::Poll(Time now, InputState input_state) {
  DiscardExpiredPackets(now);
  Time deadline = sessions_.EndDueQuarantines(now);
  if (!context_.output.HasLease(now)) return deadline;

  nat::SessionExpiry& expiry = table_.nat().expiry();
  // An owner without a buddy may have been deposed, and then no longer sees its sessions' packets.
  if (log_.HasBuddy()) {
    deadline = std::min(deadline, expiry.RunTimers(now, emitter_));
    deadline = std::min(deadline, logger_.Poll(now));
  }
  deadline = std::min(deadline, expiry.SendProbes(now, emitter_));
  EndConfirmedUpdateWaits(now);
  deadline = std::min(deadline, admission_.Poll(now, input_state));
  if (HasCurrentMap()) {
    deadline = std::min(deadline, ResumeWaiters(now, WaitCause::kMap));
    deadline = std::min(deadline, admission_.quotas().Poll(now));
    deadline = std::min(deadline, overflow_.Poll(now));
    if (table_.referrals().IsComplete()) {
      deadline = std::min(deadline, ResumeWaiters(now, WaitCause::kReferralRecovery));
      deadline = std::min(deadline, holder_scan_.Poll(now));
    }
    deadline = std::min(deadline, holder_summaries_.Poll(now));
  }
  if (const WaitingPacket* oldest = queues_.GetOldest()) {
    deadline = std::min(deadline, oldest->start_time + context_.settings.first_packet_timeout);
  }
  return deadline;
}

void PacketPath::HandleFrames(Time now, std::span<const wire::Frame> frames) {
  for (size_t start = 0; start < frames.size(); start += kBatchSize) {
    HandleBatch(now, frames.subspan(start, std::min(kBatchSize, frames.size() - start)));
  }
}

void PacketPath::HandleBatch(Time now, std::span<const wire::Frame> frames) {
  std::array<TransitPacket, kBatchSize> packets;
  std::array<uint64_t, kBatchSize> hashes;
  size_t count = 0;
  for (const wire::Frame& frame : frames) {
    TransitPacket& packet = packets[count];
    if (!DecodeFrame(now, frame, packet)) continue;
    if (packet.IsOutbound()) {
      hashes[count] = sessions_.HashFlow(packet.GetFlow());
      sessions_.PrefetchFlowIndex(hashes[count]);
    } else {
      sessions_.PrefetchPublicIndex(packet.view.flow_destination);
    }
    ++count;
  }
  for (size_t index = 0; index < count; ++index) {
    if (packets[index].IsOutbound()) {
      sessions_.PrefetchFlowSession(hashes[index]);
    } else {
      sessions_.PrefetchPublicSession(packets[index].view.flow_destination);
    }
  }
  for (size_t index = 0; index < count; ++index) {
    TransitPacket& packet = packets[index];
    if (packet.view.kind == packet::PacketKind::kFragment) {
      HandleFragment(now, packet);
    } else if (packet.IsOutbound()) {
      ProcessOutbound(now, packet, sessions_.FindByFlow(packet.GetFlow(), hashes[index]));
    } else {
      ProcessInbound(now, packet);
    }
  }
}

bool PacketPath::DecodeFrame(Time now, const wire::Frame& frame, TransitPacket& packet) {
  // The members are constructed in place, because copying a temporary stalls on store forwarding.
  Bytes bytes;
  packet.arrival_time = now;
  packet.origin = frame.origin;
  packet.direction = nat::Direction::kOutbound;
  if (frame.type == wire::FrameType::kOutbound) {
    const auto header = frame.GetHeader<wire::OutboundHeader>();
    new (&packet.header) wire::LookupHeader{header.vm, header.tenant, header.map_version,
                                            header.slice, header.ingress};
    packet.header.send_tick = header.send_tick;
    bytes = frame.GetPayload<wire::OutboundHeader>();
  } else if (frame.type == wire::FrameType::kInbound) {
    packet.direction = nat::Direction::kInbound;
    packet.header.ingress = frame.GetHeader<wire::InboundHeader>().ingress;
    bytes = frame.GetPayload<wire::InboundHeader>();
  } else if (frame.type == wire::FrameType::kLookup) {
    packet.header = frame.GetHeader<wire::LookupHeader>();
    bytes = frame.GetPayload<wire::LookupHeader>();
  } else {
    HandleSliceMessage(now, frame);
    return false;
  }
  packet.header.history = frame.history;

  new (&packet.view) packet::PacketView(packet::ParsePacketOrStub(bytes));
  if (!packet.view.IsValid()) {
    context_.drops.Add(packet.view.kind == packet::PacketKind::kMalformed
                           ? Drop::kMalformedPacket
                           : Drop::kUnsupportedPacket);
    return false;
  }
  if (!packet.IsOutbound()) return true;
  if (packet::IsSpecialPurposeAddress(packet.view.flow_destination.address)) {
    context_.drops.Add(Drop::kForbiddenDestination);
    return false;
  }
  if (nat::IsTtlExpired(packet.view)) {
    emitter_.AnswerExpiredTtl(now, packet);
    return false;
  }
  return true;
}

void PacketPath::HandleSliceMessage(Time now, const wire::Frame& frame) {
  SHARDNAT_CHECK(frame.type == wire::FrameType::kSliceMessage);
  using Topic = wire::SliceMessageHeader::Topic;
  const auto header = frame.GetHeader<wire::SliceMessageHeader>();
  const Bytes message = frame.GetPayload<wire::SliceMessageHeader>();
  bool is_valid = false;
  if (header.topic == Topic::kSummaryRequest) {
    is_valid = summary_source_.HandleRequest(header.source, message);
  } else if (header.topic == Topic::kSummaryPage) {
    is_valid = holder_summaries_.HandlePage(header.source, message);
  } else if (header.topic == Topic::kRefusedPackets) {
    for (const RefusedPacket& refused : wire::DecodeRecords<RefusedPacket>(message)) {
      table_.RecordRefusal(now, refused);
    }
    is_valid = message.size() % sizeof(RefusedPacket) == 0;
  } else if (header.topic == Topic::kReferral) {
    is_valid = overflow_.HandleMessage(now, header.source, message);
  } else if (header.topic == Topic::kQuota) {
    // Under an older map than an earlier owner's, the slice could take a former ledger's grant.
    if (context_.map && !HasCurrentMap()) return;
    is_valid = admission_.quotas().HandleMessage(now, header.source, message);
  }
  if (!is_valid) context_.drops.Add(Drop::kMalformedSliceMessage);
}

void PacketPath::HandleFragment(Time now, TransitPacket& packet) {
  using Kind = packet::FragmentAccount::Kind;
  std::optional<packet::StoredPacket> whole;
  if (packet.IsOutbound()) {
    whole = context_.outbound_reassembler.AddFragment(
        now, {Kind::kTenant, ToNumber(packet.header.tenant)}, ToNumber(packet.header.vm),
        packet.view);
  } else {
    packet::FragmentAccount account{Kind::kRemoteAddress, packet.view.GetSourceAddress().value};
    if (const nat::Session* session = sessions_.FindByReply(packet.view)) {
      account = {Kind::kTenant, ToNumber(session->tenant)};
    }
    whole = context_.inbound_reassembler.AddFragment(now, account, /*sender=*/0, packet.view);
  }
  if (!whole) return;
  packet.view = whole->GetView();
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
  if (table_.refused_packets().ContainsCopyOf(packet)) {
    return context_.drops.Add(Drop::kAlreadyRefused);
  }
  // A VM that has taken over an inside address cannot use its predecessor's session.
  const bool is_of_other_vm = session != nullptr && session->vm != packet.header.vm;
  if (session == nullptr || (is_of_other_vm && !packet.CanOpenSession())) {
    ContinueLookup(now, packet);
    return;
  }
  if (packet.view.IsInitialSyn() && !is_of_other_vm &&
      tracker_.IsReplayedSyn(now, *session, packet.view)) {
    return context_.drops.Add(Drop::kReplayedSyn);
  }
  if (session->status == nat::SessionStatus::kLive) {
    if (is_of_other_vm) {
      logger_.Delete(*session);
    } else if (session->IsReopenedBy(packet.view)) {
      tracker_.Reopen(now, *session);
      follows_commit = false;
    }
  } else if (session->status == nat::SessionStatus::kUnconfirmed && !is_of_other_vm) {
    nat::PacketTracker::ConfirmByPacket(*session, packet.view, packet.direction);
  }
  if (session->status != nat::SessionStatus::kLive) {
    QueueForSession(now, packet, *session);
    return;
  }
  if (session->NeedsRenewalFor(packet.view) &&
      !tracker_.IsProbeAnswer(now, *session, packet.view)) {
    return QueueForRenewal(now, packet, *session);
  }
  if (!follows_commit && session->MayBeRestartedBy(packet.view)) {
    // The other replica may have seen the previous connection close, and would expire this one.
    logger_.LogUpdate(now, *session);
    QueuePacket(now, {WaitCause::kReuseBarrier}, packet, log_.AppendBarrier());
    return;
  }
  if (tracker_.TryConsumeProbeReset(now, *session, packet.view)) {
    return context_.activity.Add(Activity::kKeepaliveReset);
  }
  tracker_.TrackPacket(now, *session, packet.view, packet.direction);
  if (packet::IsIcmpError(packet.view, packet::IcmpError::kReachabilityAnswer)) {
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
  } else if (session->status != nat::SessionStatus::kLive || tracker_.IsVmUnreachable(*session)) {
    context_.drops.Add(Drop::kInboundWithoutSession);
  } else if (nat::IsTtlExpired(packet.view)) {
    emitter_.AnswerExpiredTtl(now, packet);
  } else if (session->NeedsRenewalFor(packet.view)) {
    QueueForRenewal(now, packet, *session);
  } else {
    tracker_.TrackPacket(now, *session, packet.view, packet.direction);
    if (!DelayForHandshake(now, packet, *session)) emitter_.TranslateInbound(packet, *session);
  }
}

bool PacketPath::DelayForHandshake(Time now, const TransitPacket& packet,
                                   const nat::Session& session) {
  const bool needs_commit = packet.view.HasTcpFlag(packet::tcp::kSyn) &&
                            table_.GetLastRecordIndex() > log_.GetCommitIndex();
  if (!needs_commit && update_waits_.empty()) return false;
  const QueueKey key{WaitCause::kHandshakeCommit, sessions_.GetId(session)};
  // With Fast Open, data follows the SYN-ACK at once and must not overtake it.
  // But after a takeover the SYN-ACK is usually a replayed one that the VM already has.
  if (!needs_commit && (queues_.GetCount(key) == 0 || session.tcp_tracker.IsInherited()))
    return false;
  QueueForUpdate(now, key, packet);
  return true;
}

void PacketPath::ContinueLookup(Time now, TransitPacket& packet) {
  const MapVersion local_version = placement::GetVersion(context_.map);
  if (packet.IsRelayed()) {
    RaiseVersionFloor(packet.header.map_version);
  } else if (packet.header.map_version > local_version) {
    // Only a hint: a host must not be able to stop admission by claiming a version.
    context_.output.RequestMap(local_version + 1);
  } else if (admission_.ShouldShed(packet.header.tenant) && packet.view.IsInitialSyn() &&
             packet.header.map_version == local_version) {
    // The host has found that this slice is the home, and a lookup would be a quarter of the cost.
    return emitter_.ShedPacket(packet);
  }

  if (const std::optional<LookupStep> step = overflow_.PlanReferralStep(packet)) {
    return TakeLookupStep(now, packet, *step);
  }
  const LookupStep step = PlanLookupStep(context_.id, context_.map.get(), table_.GetVersionFloor(),
                                         holder_summaries_, packet);
  // Any other step relies on the absence of a referral, which a reset may have lost.
  if (!table_.referrals().IsComplete() && step.action != LookupAction::kRelay) {
    return QueuePacket(now, {WaitCause::kReferralRecovery}, packet);
  }
  TakeLookupStep(now, packet, step);
}

bool PacketPath::TryReferPacket(Time now, const TransitPacket& packet) {
  const std::optional<LookupStep> step = overflow_.PlanStepWithoutPort(now, packet);
  if (step) TakeLookupStep(now, packet, *step);
  return step.has_value();
}

void PacketPath::TakeLookupStep(Time now, const TransitPacket& packet, const LookupStep& step) {
  if (step.is_restart) context_.activity.Add(Activity::kLookupRestarted);
  if (step.is_repetition) context_.activity.Add(Activity::kLookupRepeated);
  TransitPacket relayed{
      .view = packet.view, .header = step.next_header, .arrival_time = packet.arrival_time};
  switch (step.action) {
    case LookupAction::kRelay:
      return emitter_.RelayPacket(relayed);
    case LookupAction::kRelayAfterBarrier:
      return QueuePacket(now, {WaitCause::kRelayBarrier}, relayed, log_.AppendBarrier());
    case LookupAction::kWaitForMap:
      return QueuePacket(now, {WaitCause::kMap}, packet);
    case LookupAction::kAdmit:
      return admission_.AdmitPacket(now, packet);
    case LookupAction::kResetAfterBarrier:
      return QueuePacket(now, {WaitCause::kResetBarrier}, packet, log_.AppendBarrier());
    case LookupAction::kDropWithoutSession:
      return context_.drops.Add(Drop::kOutboundWithoutSession);
    case LookupAction::kDropAtHopLimit:
      return context_.drops.Add(Drop::kLookupHopLimit);
  }
}

}  // namespace shardnat::slice
