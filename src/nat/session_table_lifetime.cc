// The methods with which a SessionTable tracks packets, replicates their effects and expires idle
// sessions. journal/session-checkpoints.md explains the design.

#include <algorithm>
#include <array>

#include "nat/session_table.h"

namespace shardnat::nat {
namespace {

using packet::PacketKind;
using packet::Protocol;

constexpr uint16_t kDnsPort = 53;
constexpr Duration kStepInterval = 1ms;
// A slice whose expiries take more than this part of a tick runs them apart from other slices.
constexpr double kMaxSharedStepFraction = 0.1;
constexpr Duration kMaxReplayDelay = 2s;
// These limit a slice to 54,400 checkpoints per second, and so their cost to about 1% of a core.
constexpr size_t kCheckpointsPerRecord = 34;
constexpr int kMaxCheckpointRecordsPerCall = 8;
// A backlog of checkpoints leaves most of a slow buddy's capacity to new flows.
constexpr int kCommitDelaysPerCheckpoint = 4;
constexpr Duration kMaxCheckpointPause = 1s;

// Whether a replica that misses the change from `session`'s state to `state` can only keep the
// session longer.
bool IsTowardsClosing(const Session& session, FlowState state) {
  constexpr FlowState kUnackedFlags = kOutboundFinUnacked | kInboundFinUnacked;
  const FlowState opening_flags = session.protocol == Protocol::kTcp ? kAnswered : 0;
  return !IsClosed(session.flow_state) && (state & ~session.flow_state & opening_flags) == 0 &&
         (session.flow_state & ~state & ~kUnackedFlags) == 0;
}

}  // namespace

Duration SessionTable::GetIdleDuration(Time now, const Session& session) const {
  return std::max(now - clock_.ToTime(GetLastPacketTick(session)), Duration::zero());
}

Duration SessionTable::GetIdleTimeout(const Session& session) const {
  const auto entry = timeout_policy_.by_tenant.find(session.tenant);
  const IdleTimeouts& timeouts =
      entry == timeout_policy_.by_tenant.end() ? timeout_policy_.defaults : entry->second;
  const bool is_answered = (GetEffectiveState(session) & kAnswered) != 0;
  if (session.protocol == Protocol::kIcmp) return timeouts.icmp;
  if (session.protocol == Protocol::kUdp) {
    return is_answered ? std::min(timeouts.answered_dns, timeouts.udp) : timeouts.udp;
  }
  if (IsClosed(session.flow_state)) return timeouts.tcp_closed;
  return is_answered ? timeouts.tcp_established : timeouts.tcp_opening;
}

void SessionTable::TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                               Direction direction) {
  if (packet.kind == PacketKind::kIcmpError) return;  // RFC 5508 REQ-6.
  if (IsOutdated(session)) AdoptOutdatedSession(now, session);
  session.last_packet_tick = std::max(clock_.ToTick(now), session.last_packet_tick);
  FlowState state = session.flow_state;
  if (packet.kind == PacketKind::kTcp) {
    // Until the previous lease ends, a segment may be a replayed one of an earlier connection.
    if (session.tcp_tracker.IsInherited() && now >= previous_lease_end_time_) {
      state = session.tcp_tracker.VerifyConnection(state, packet, direction);
    }
    state = session.tcp_tracker.TrackSegment(state, packet, direction);
  } else if (packet.kind == PacketKind::kUdp && session.remote_port == kDnsPort) {
    state = direction == Direction::kInbound ? kAnswered : 0;
  }
  // Every SYN-ACK is logged, or a deposed owner could deliver that of the tuple's next connection.
  const bool is_handshake = packet.HasTcpFlag(packet::tcp::kSyn) &&
                            (direction == Direction::kInbound || (state & kAnswered) != 0);
  const bool is_changed = state != session.flow_state;
  // Routers replay a packet until its checkpoint is logged, unless there is a backlog.
  if (is_handshake ||
      (is_changed && (has_checkpoint_backlog_ || !IsTowardsClosing(session, state)))) {
    return ChangeFlowState(now, session, state);
  }
  if (is_changed) {
    session.flow_state = state;
    timers_.SetTimer(GetId(session), GetExpiryTick(session));
  }
  if (changed_ids_.IsEmpty()) StartCheckpointInterval(now);
  changed_ids_.InsertId(GetId(session));
}

bool SessionTable::IsReplayedSyn(Time now, const Session& session,
                                 const packet::PacketView& packet) const {
  return (session.IsReopenedBy(packet) || session.MayBeRestartedBy(packet)) &&
         (session.flow_state & kAnswered) != 0 && session.tcp_tracker.IsStartedBy(packet) &&
         GetAge(now, session) <= kMaxReplayDelay;
}

void SessionTable::Reopen(Time now, Session& session) {
  if (clock_.ToTick(now) >= GetDeposedLeaseEndTick(session)) return Delete(session);
  session.last_packet_tick = std::max(clock_.ToTick(now), GetLastPacketTick(session));
  session.tcp_tracker = TcpTracker();
  ChangeFlowState(now, session, 0);
}

void SessionTable::StartRenewal(Time now, Session& session) {
  if (IsOutdated(session)) AdoptOutdatedSession(now, session);
  session.last_packet_tick = std::max(clock_.ToTick(now), session.last_packet_tick);
  ChangeFlowState(now, session, (session.flow_state & ~kOverdue) | kRenewing);
}

void SessionTable::FinishRenewal(Time now, Session& session) {
  if ((session.flow_state & kRenewing) == 0 || session.status != SessionStatus::kLive) return;
  ChangeFlowState(now, session, session.flow_state & ~kRenewing);
}

void SessionTable::ChangeFlowState(Time now, Session& session, FlowState state) {
  SetFlowState(session, state);
  timers_.SetTimer(GetId(session), GetExpiryTick(session));
  changed_ids_.EraseId(GetId(session));
  LogRecord(UpdateRecord{session.GetPublicEndpoint(), DescribeProgress(now, session)});
}

void SessionTable::SetFlowState(Session& session, FlowState state) {
  if ((state & kOverdue) != 0) history_[GetId(session)].takeover_tick = GetTakeoverTick(session);
  session.flow_state = state;
}

void SessionTable::StartCheckpointInterval(Time now) {
  checkpoint_interval_start_ = now;
  has_checkpoint_backlog_ = !changed_ids_.IsEmpty();
}

Time SessionTable::RunCheckpointStep(Time now) {
  if (changed_ids_.IsEmpty() || checkpoint_log_index_ != 0) return kNever;
  // The full batches of several slices together would delay packets.
  const Time deadline = GetNextMultiple(checkpoint_interval_start_, kCheckpointInterval,
                                        has_checkpoint_backlog_ ? backlog_phase_ : 0s);
  if (now < deadline) return deadline;
  LogCheckpoints(now);
  return kNever;
}

void SessionTable::CommitCheckpoints(Time now) {
  checkpoint_log_index_ = 0;
  const Duration delay = now - checkpoint_log_time_;
  // A single long delay comes from an outage, not from a slow buddy.
  const Duration repeated_delay = std::min(delay, std::exchange(checkpoint_commit_delay_, delay));
  if (!has_checkpoint_backlog_) return;
  const Time next_time =
      std::min(checkpoint_log_time_ + kCommitDelaysPerCheckpoint * repeated_delay,
               now + kMaxCheckpointPause);
  checkpoint_interval_start_ =
      std::max(checkpoint_interval_start_, next_time - kCheckpointInterval);
}

bool SessionTable::LogCheckpoints(Time now) {
  std::array<SessionId, kCheckpointsPerRecord> id_buffer;
  std::array<uint8_t, kCheckpointsPerRecord * kMaxEncodedRecordSize> bytes;
  for (int count = 0; count < kMaxCheckpointRecordsPerCall && !changed_ids_.IsEmpty(); ++count) {
    const std::span<const SessionId> ids = changed_ids_.TakeIds(id_buffer);
    for (const SessionId id : ids) PrefetchSession(id);
    size_t size = 0;
    for (const SessionId id : ids) {
      const Session& session = *GetSession(id);
      size +=
          EncodeRecord(UpdateRecord{session.GetPublicEndpoint(), DescribeProgress(now, session)},
                       MutableBytes(bytes).subspan(size));
    }
    checkpoint_log_index_ = delegate_.AppendRecord({bytes.data(), size});
    checkpoint_log_time_ = now;
  }
  StartCheckpointInterval(now);
  return changed_ids_.IsEmpty();
}

FlowProgress SessionTable::DescribeProgress(Time now, const Session& session) const {
  return {GetEffectiveState(session), GetMinimumAge(clock_.ToTick(now), GetLastPacketTick(session)),
          session.tcp_tracker};
}

FlowState SessionTable::GetEffectiveState(const Session& session) const {
  if (!IsOutdated(session)) return session.flow_state;
  return (session.flow_state & ~(kOverdue | kRenewing)) |
         (session.protocol == Protocol::kTcp ? kAnswered : 0);
}

void SessionTable::AdoptOutdatedSession(Time now, Session& session) {
  const FlowState state = GetEffectiveState(session);
  session.last_packet_tick = lagging_takeover_tick_;
  session.tcp_tracker.MarkInherited();
  if (state != session.flow_state) ChangeFlowState(now, session, state);
}

Tick SessionTable::GetTakeoverTick(const Session& session) const {
  const SessionHistory& history = history_[GetId(session)];
  const bool is_affected =
      history.creation_tick < takeover_tick_ && (GetEffectiveState(session) & kOverdue) == 0;
  return std::max(history.takeover_tick, is_affected ? takeover_tick_ : 0);
}

Tick SessionTable::GetExpiryTick(const Session& session) const {
  Tick idle_start = GetLastPacketTick(session);
  if ((session.flow_state & kOverdue) != 0) {
    idle_start = std::max(idle_start, GetLastUnloggedPacketTick(session));
  }
  return GetDeadlineTick(idle_start, GetIdleTimeout(session));
}

Tick SessionTable::GetLastUnloggedPacketTick(const Session& session) const {
  return GetTakeoverTick(session) + (IsClosed(session.flow_state) ? 0 : lease_tick_count_);
}

Tick SessionTable::GetDeposedLeaseEndTick(const Session& session) const {
  return GetTakeoverTick(session) + lease_tick_count_;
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
  if (IsOutdated(session)) AdoptOutdatedSession(now, session);
  const Tick expiry_tick = GetExpiryTick(session);
  if (expiry_tick > tick || session.status != SessionStatus::kLive) {
    timers_.SetTimer(GetId(session), std::max(expiry_tick, tick + 1));
  } else if (GetDeadlineTick(GetLastUnloggedPacketTick(session), GetIdleTimeout(session)) > tick) {
    ChangeFlowState(now, session, session.flow_state | kOverdue);
  } else if (GetDeposedLeaseEndTick(session) > tick) {
    timers_.SetTimer(GetId(session), GetDeposedLeaseEndTick(session));
  } else {
    Delete(session);
  }
}

}  // namespace shardnat::nat
