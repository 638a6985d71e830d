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

// Whether a replica that misses the change from `session`'s state to `state` can only keep the
// session longer.
bool IsTowardsClosing(const Session& session, FlowState state) {
  constexpr FlowState kUnackedFlags = kOutboundFinUnacked | kInboundFinUnacked;
  const FlowState opening_flags = session.protocol == Protocol::kTcp ? kAnswered : 0;
  return !IsClosed(session.flow_state) && (state & ~session.flow_state & opening_flags) == 0 &&
         (session.flow_state & ~state & ~kUnackedFlags) == 0;
}

}  // namespace

void SessionTable::TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                               Direction direction) {
  if (packet.kind == PacketKind::kIcmpError) return;  // RFC 5508 REQ-6.
  if (lifetimes_.IsOutdated(session)) AdoptOutdatedSession(now, session);
  session.last_packet_tick = std::max(clock_.ToTick(now), session.last_packet_tick);
  FlowState state = session.flow_state;
  if (packet.kind == PacketKind::kTcp) {
    // Until the previous lease ends, a segment may be a replayed one of an earlier connection.
    if (session.tcp_tracker.IsInherited() && now >= lifetimes_.GetPreviousLeaseEndTime()) {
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
      (is_changed && (checkpoints_.HasBacklog() || !IsTowardsClosing(session, state)))) {
    return ChangeFlowState(now, session, state);
  }
  if (is_changed) {
    session.flow_state = state;
    timers_.SetTimer(GetId(session), lifetimes_.GetExpiryTick(session));
  }
  checkpoints_.AddSession(now, GetId(session));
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
  timers_.SetTimer(GetId(session), lifetimes_.GetExpiryTick(session));
  checkpoints_.RemoveSession(GetId(session));
  LogUpdate(now, session);
}

void SessionTable::LogUpdate(Time now, const Session& session) {
  LogRecord(UpdateRecord{session.GetPublicEndpoint(), lifetimes_.DescribeProgress(now, session)});
}

bool SessionTable::LogCheckpoints(Time now) {
  return checkpoints_.LogCheckpoints(now, [&](std::span<const SessionId> ids) {
    std::array<uint8_t, CheckpointSchedule::kMaxIdsPerRecord * kMaxEncodedRecordSize> bytes;
    for (const SessionId id : ids) PrefetchSession(id);
    size_t size = 0;
    for (const SessionId id : ids) {
      const Session& session = *GetSession(id);
      size += EncodeRecord(
          UpdateRecord{session.GetPublicEndpoint(), lifetimes_.DescribeProgress(now, session)},
          MutableBytes(bytes).subspan(size));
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
  if (lifetimes_.IsOutdated(session)) AdoptOutdatedSession(now, session);
  const Tick expiry_tick =
      std::max(lifetimes_.GetExpiryTick(session), lifetimes_.GetOutageExpiryTick(session));
  if (expiry_tick > tick || session.status != SessionStatus::kLive) {
    timers_.SetTimer(GetId(session), std::max(expiry_tick, tick + 1));
  } else if (lifetimes_.GetOverdueExpiryTick(session) > tick) {
    ChangeFlowState(now, session, session.flow_state | kOverdue);
  } else if (lifetimes_.GetDeposedLeaseEndTick(session) > tick) {
    timers_.SetTimer(GetId(session), lifetimes_.GetDeposedLeaseEndTick(session));
  } else {
    Delete(session);
  }
}

}  // namespace shardnat::nat
