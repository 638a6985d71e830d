// The methods with which a SessionTable tracks packets, replicates their effects and expires idle
// sessions. journal/session-checkpoints.md explains the design.

#include <algorithm>
#include <array>

#include "nat/session_table.h"

namespace shardnat::nat {
namespace {

using packet::PacketKind;

constexpr Duration kStepInterval = 1ms;
// A slice whose expiries take more than this part of a tick runs them apart from other slices.
constexpr double kMaxSharedStepFraction = 0.1;
constexpr Duration kMaxReplayDelay = 2s;

// Whether a TCP session's change from `old_state` to `state` is only a step of a close. It leaves
// the timeout as it is, and a new owner that has missed it probes the connection.
bool IsStepOfClose(FlowState old_state, FlowState state) {
  constexpr FlowState kUnackedFlags = kOutboundFinUnacked | kInboundFinUnacked;
  return !IsClosed(old_state) && !IsClosed(state) && (state & ~old_state & kAnswered) == 0 &&
         (old_state & ~state & ~kUnackedFlags) == 0;
}

}  // namespace

void SessionTable::TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                               Direction direction) {
  const Tick tick = clock_.ToTick(now);
  const bool is_outbound = direction == Direction::kOutbound;
  if (is_outbound) {
    if (reachability_.GetQueryCount(session) != 0) checkpoints_.AddSession(now, GetId(session));
    const bool has_missed_query = reachability_.HasMissedQuery(session);
    reachability_.RecordContact(tick, session);
    if (has_missed_query) MirrorSession(session);
  }
  if (packet.kind == PacketKind::kIcmpError) return;  // RFC 5508 REQ-6.
  if (lifetimes_.IsOutdated(session)) AdoptOutdatedSession(now, session);
  if (!is_outbound || !probes_.IsAnswer(tick, session, packet)) {
    session.last_packet_tick = std::max(tick, session.last_packet_tick);
  }
  if (packet.kind == PacketKind::kTcp) return TrackSegment(now, session, packet, direction);
  if (packet.kind == PacketKind::kUdp && session.remote_port == packet::udp::kDnsPort) {
    // A checkpoint suffices, because a takeover gives every DNS session the ordinary timeout.
    session.flow_state = session.dns_tracker.TrackDatagram(session.flow_state, packet, direction);
    UpdateTimer(session);
  }
  checkpoints_.AddSession(now, GetId(session));
}

void SessionTable::TrackSegment(Time now, Session& session, const packet::PacketView& segment,
                                Direction direction) {
  TcpTracker& tracker = session.tcp_tracker;
  const bool is_ack_of_probe = direction == Direction::kOutbound && tracker.IsAckOfProbe(segment);
  if (is_ack_of_probe) probes_.RecordAck(clock_.ToTick(now), session);
  const bool crosses_probe = !is_ack_of_probe && tracker.IsAnswerPending() &&
                             probes_.HasRecentProbe(clock_.ToTick(now), session);
  FlowState state = session.flow_state;
  // Until the previous lease ends, a segment may be a replayed one of an earlier connection.
  if (tracker.IsInherited() && now >= lifetimes_.GetPreviousLeaseEndTime()) {
    state = tracker.VerifyConnection(state, segment, direction);
  }
  state = tracker.TrackSegment(state, segment, direction);
  tracker.SetCrossedProbe(crosses_probe);
  // A failed owner may have seen the other FIN, or stale copies of the handshake may have erased
  // it.
  const bool is_fin = segment.HasTcpFlag(packet::tcp::kFin);
  // Such copies also establish a closed connection again: with an ACK alone, or with the SYN-ACK.
  const bool may_be_stale_handshake =
      direction == Direction::kOutbound
          ? (state & ~session.flow_state & kAnswered) != 0
          : segment.HasTcpFlag(packet::tcp::kSyn) && (session.flow_state & kAnswered) != 0;
  if ((is_fin && !IsClosed(state)) || may_be_stale_handshake) tracker.MarkUnverifiedClose();

  // Every SYN-ACK is logged, or a deposed owner could deliver that of the tuple's next connection.
  const bool is_handshake = segment.HasTcpFlag(packet::tcp::kSyn) &&
                            (direction == Direction::kInbound || (state & kAnswered) != 0);
  if (is_handshake || (state != session.flow_state && !IsStepOfClose(session.flow_state, state))) {
    return ChangeFlowState(now, session, state);
  }
  session.flow_state = state;
  MirrorSession(session);
  if (is_ack_of_probe || tracker.HasUnverifiedClose()) UpdateTimer(session);
  checkpoints_.AddSession(now, GetId(session));
}

Time SessionTable::SendProbes(Time now, ProbeSender send_probe) {
  return probes_.SendProbes(now, clock_.ToTick(now),
                            [&](Session& session, TcpTracker::Probe probe) {
                              MirrorSession(session);
                              send_probe(session, probe);
                            });
}

bool SessionTable::TryConsumeProbeReset(Time now, Session& session,
                                        const packet::PacketView& packet) {
  if (session.tcp_tracker.IsResetOfProbe(packet)) {
    TrackPacket(now, session, packet, Direction::kOutbound);
    return true;
  }
  if (!probes_.IsResetOfRecentProbe(clock_.ToTick(now), session, packet)) return false;
  // Another segment has crossed the probe, so only the next probe can tell.
  session.tcp_tracker.MarkUnverifiedClose();
  UpdateTimer(session);
  return true;
}

Time SessionTable::SendReachabilityQueries(Time now,
                                           absl::FunctionRef<void(const Session&)> send_query) {
  return reachability_.SendQueries(now, clock_.ToTick(now), [&](const Session& session) {
    checkpoints_.AddSession(now, GetId(session));
    MirrorSession(session);
    send_query(session);
  });
}

void SessionTable::UpdateTimer(const Session& session) {
  timers_.SetTimer(GetId(session),
                   std::min({lifetimes_.GetExpiryTick(session), probes_.GetProbeTick(session),
                             reachability_.GetCheckTick(session)}));
}

UpdateRecord SessionTable::DescribeUpdate(Time now, const Session& session) const {
  UpdateRecord record{session.GetPublicEndpoint(), lifetimes_.DescribeProgress(now, session)};
  record.progress.query_count = reachability_.GetQueryCount(session);
  return record;
}

bool SessionTable::IsReplayedSyn(Time now, const Session& session,
                                 const packet::PacketView& packet) const {
  return (session.IsReopenedBy(packet) || session.MayBeRestartedBy(packet)) &&
         (session.flow_state & kAnswered) != 0 && session.tcp_tracker.IsStartedBy(packet) &&
         GetAge(now, session) <= kMaxReplayDelay;
}

void SessionTable::Reopen(Time now, Session& session) {
  if (clock_.ToTick(now) >= lifetimes_.GetDeposedLeaseEndTick(session)) return Delete(session);
  session.last_packet_tick = std::max(clock_.ToTick(now), lifetimes_.GetLastPacketTick(session));
  session.tcp_tracker = TcpTracker();
  session.tcp_tracker.MarkUnverifiedClose();  // The SYN may be a stale copy.
  ChangeFlowState(now, session, 0);
}

void SessionTable::StartRenewal(Time now, Session& session) {
  if (lifetimes_.IsOutdated(session)) AdoptOutdatedSession(now, session);
  session.last_packet_tick = std::max(clock_.ToTick(now), session.last_packet_tick);
  ChangeFlowState(now, session, (session.flow_state & ~kOverdue) | kRenewing);
}

void SessionTable::FinishRenewal(Time now, Session& session) {
  if ((session.flow_state & kRenewing) == 0 || session.status != SessionStatus::kLive) return;
  ChangeFlowState(now, session, session.flow_state & ~kRenewing);
}

void SessionTable::ChangeFlowState(Time now, Session& session, FlowState state) {
  lifetimes_.SetFlowState(session, state);
  MirrorSession(session);
  UpdateTimer(session);
  checkpoints_.RemoveSession(GetId(session));
  LogUpdate(now, session);
}

void SessionTable::LogUpdate(Time now, const Session& session) {
  LogRecord(DescribeUpdate(now, session));
}

bool SessionTable::LogCheckpoints(Time now) {
  return checkpoints_.LogCheckpoints(now, [&](std::span<const SessionId> ids) {
    std::array<uint8_t, CheckpointSchedule::kMaxIdsPerRecord * kMaxEncodedRecordSize> bytes;
    for (const SessionId id : ids) PrefetchSession(id);
    size_t size = 0;
    for (const SessionId id : ids) {
      size += EncodeRecord(DescribeUpdate(now, *GetSession(id)), MutableBytes(bytes).subspan(size));
    }
    return delegate_.AppendRecord({bytes.data(), size});
  });
}

void SessionTable::AdoptOutdatedSession(Time now, Session& session) {
  const FlowState state = lifetimes_.ApplyLaggingTakeover(session);
  if (state != session.flow_state) ChangeFlowState(now, session, state);
}

Time SessionTable::RunExpiryStep(Time now, Tick tick) {
  const auto expire = [&](std::span<const SessionId> ids) {
    PrefetchSessions(ids);
    for (const SessionId id : ids) ExpireIfIdle(now, tick, *GetSession(id));
  };
  const double elapsed_fraction = ToSeconds(now - clock_.ToTime(tick)) / ToSeconds(kTickDuration);
  if (now >= next_expiry_step_time_ && timers_.FireDueTimers(tick, expire, elapsed_fraction)) {
    next_expiry_step_time_ = GetNextMultiple(
        now, kStepInterval, elapsed_fraction > kMaxSharedStepFraction ? backlog_phase_ : 0s);
  }
  return std::max(clock_.ToTime(timers_.GetNextDeadline()), next_expiry_step_time_);
}

Time SessionTable::RunQuarantineStep(Time now, Tick tick) {
  if (now >= next_quarantine_step_time_ && allocator_.GetNextDeadline() <= tick) {
    allocator_.EndDueQuarantines(tick);
    if (allocator_.GetNextDeadline() == tick)
      next_quarantine_step_time_ = GetNextMultiple(now, kStepInterval);
  }
  return std::max(clock_.ToTime(allocator_.GetNextDeadline()), next_quarantine_step_time_);
}

void SessionTable::ExpireIfIdle(Time now, Tick tick, Session& session) {
  PullMirroredActivity(now, session);
  if (lifetimes_.IsOutdated(session)) AdoptOutdatedSession(now, session);
  const bool is_vm_gone =
      detaches_ != nullptr &&
      detaches_->HasEnded(now, session, clock_.ToTime(tick) - GetAge(now, session));
  const Tick expiry_tick = is_vm_gone ? tick
                                      : std::max(lifetimes_.GetExpiryTick(session),
                                                 lifetimes_.GetOutageExpiryTick(session));
  const bool is_buddy_activity_unknown =
      !is_vm_gone && buddy_activity_time_ < clock_.ToTime(expiry_tick);
  if (expiry_tick > tick || session.status != SessionStatus::kLive || is_buddy_activity_unknown) {
    const Tick next_tick = std::min(
        {expiry_tick, probes_.QueueIfDue(tick, session), reachability_.QueueIfDue(tick, session)});
    timers_.SetTimer(GetId(session), std::max(next_tick, tick + 1));
  } else if (!is_vm_gone && lifetimes_.GetOverdueExpiryTick(session) > tick) {
    ChangeFlowState(now, session, session.flow_state | kOverdue);
  } else if (lifetimes_.GetDeposedLeaseEndTick(session) > tick) {
    timers_.SetTimer(GetId(session), lifetimes_.GetDeposedLeaseEndTick(session));
  } else {
    Delete(session);
  }
}

}  // namespace shardnat::nat
