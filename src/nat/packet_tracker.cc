#include "nat/packet_tracker.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {
namespace {

using packet::PacketKind;

constexpr Duration kMaxReplayDelay = 2s;

// Whether a TCP session's change from `old_state` to `state` is only a step of a close. It leaves
// the timeout as it is, and a new owner that has missed it probes the connection.
bool IsStepOfClose(FlowState old_state, FlowState state) {
  constexpr FlowState kUnackedFlags = kOutboundFinUnacked | kInboundFinUnacked;
  return !IsClosed(old_state) && !IsClosed(state) && (state & ~old_state & kAnswered) == 0 &&
         (old_state & ~state & ~kUnackedFlags) == 0;
}

}  // namespace

bool PacketTracker::ConfirmByPacket(Session& session, const packet::PacketView& packet,
                                    Direction direction) {
  SHARDNAT_CHECK(session.status == SessionStatus::kUnconfirmed);
  // The remote endpoint knows the binding, or the VM has received a segment through it.
  const bool is_proof = direction == Direction::kInbound || (packet.HasTcpFlag(packet::tcp::kAck) &&
                                                             !packet.HasTcpFlag(packet::tcp::kRst));
  if (is_proof) session.status = SessionStatus::kLive;
  return is_proof;
}

bool PacketTracker::IsReplayedSyn(Time now, const Session& session,
                                  const packet::PacketView& packet) const {
  // A server reads a Fast Open request again if its connection has closed through the buddy.
  const bool has_data = packet.IsInitialSyn() && !packet.GetPayload().empty();
  return (has_data || session.IsReopenedBy(packet) || session.MayBeRestartedBy(packet)) &&
         (session.flow_state & kAnswered) != 0 && session.tcp_tracker.IsStartedBy(packet) &&
         lifetimes_.GetAge(now, session) <= kMaxReplayDelay;
}

void PacketTracker::Reopen(Time now, Session& session, bool may_have_copy) {
  const bool may_be_open = may_have_copy && session.tcp_tracker.MayBeStaleClose(session.flow_state);
  if (!may_be_open && ToTick(now) >= lifetimes_.GetDeposedLeaseEndTick(session)) {
    return logger_.Delete(session);
  }
  RecordPacket(now, session, std::max(ToTick(now), lifetimes_.GetLastPacketTick(session)));
  session.tcp_tracker = TcpTracker();
  session.tcp_tracker.MarkUnverifiedClose();  // The SYN may be a stale copy.
  ChangeFlowState(now, session, may_be_open ? kAnswered : 0);
}

void PacketTracker::StartRenewal(Time now, Session& session) {
  AdoptIfOutdated(now, session);
  RecordPacket(now, session, ToTick(now));
  ChangeFlowState(now, session, (session.flow_state & ~kOverdue) | kRenewing);
}

void PacketTracker::FinishRenewal(Time now, Session& session) {
  if ((session.flow_state & kRenewing) == 0 || session.status != SessionStatus::kLive) return;
  ChangeFlowState(now, session, session.flow_state & ~kRenewing);
}

bool PacketTracker::TrackProbeAnswer(Time now, Session& session,
                                     const packet::ConnectionProbe& answer) {
  // A connect that the VM has abandoned looks like a pending one. The probes continue until its
  // timeout, so that no SYN-ACK that is still in transit can lead to a close.
  const bool is_opening = answer.report.state == packet::ConnectionState::kOpening;
  const Tick opening_end_tick = GetDeadlineTick(lifetimes_.GetLastPacketTick(session),
                                                lifetimes_.GetTimeouts(session.tenant).tcp_opening);
  if (is_opening && ToTick(now) < opening_end_tick) return false;
  // An early probe may have overtaken the closing segment, so the close stays unverified and the
  // probes continue, also those of the next owner. `answer.id` is the probe's tick.
  const bool is_early = answer.id < session.last_packet_tick + ToTickCount(kMaxReplayDelay);
  if (is_early && answer.report.state == packet::ConnectionState::kOpen &&
      session.tcp_tracker.HasUnverifiedClose() && !IsClosed(session.flow_state)) {
    return false;
  }
  if (!probes_.TryRecordAnswer(session, answer.id)) return false;
  if (answer.report.state == packet::ConnectionState::kClosed) {
    // The answer may have overtaken the closing segment, so some of the closed timeout must remain.
    const Duration closed_timeout = lifetimes_.GetTimeouts(session.tenant).tcp_closed;
    RecordPacket(now, session, ToTick(now - std::max(closed_timeout - kMaxReplayDelay, {})));
  }
  if (IsClosed(session.flow_state)) {
    VerifyClose(now, session, answer.report);
    return false;
  }
  // The closed timeout counts from the closing segment if that has passed, and otherwise from now.
  const bool has_seen_close = session.tcp_tracker.HasUnverifiedClose() && !is_opening;
  const FlowState state = session.tcp_tracker.ApplyReport(session.flow_state, answer.report);
  if (IsClosed(state) && !has_seen_close) RecordPacket(now, session, ToTick(now));
  if (state != session.flow_state) {
    ChangeFlowState(now, session, state);
  } else {
    table_.timers().UpdateTimer(session);
    logger_.ScheduleCheckpoint(now, session);
  }
  return IsClosed(state);
}

void PacketTracker::TrackAnswerWithoutReport(Time now, Session& session) {
  if (!IsClosed(session.flow_state)) return;
  TrackProbeAnswer(now, session, {.id = probes_.GetPendingProbeId(session)});
}

void PacketTracker::VerifyClose(Time now, Session& session,
                                const packet::ConnectionReport& report) {
  TcpTracker& tracker = session.tcp_tracker;
  // A host can miss a valid RST, so only numbers of another connection disprove one.
  if (!tracker.IsContradictedBy(report)) {
    tracker.ApplyReport(session.flow_state, packet::ConnectionReport());
    table_.timers().UpdateTimer(session);
    return;
  }
  tracker = TcpTracker();
  const FlowState state = session.flow_state & (kAnswered | kOverdue | kRenewing);
  ChangeFlowState(now, session, tracker.ApplyReport(state, report));
}

void PacketTracker::TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                                Direction direction) {
  const Tick tick = ToTick(now);
  const bool is_outbound = direction == Direction::kOutbound;
  if (is_outbound) {
    if (reachability_.GetQueryCount(session) != 0) logger_.ScheduleCheckpoint(now, session);
    const bool has_missed_query = reachability_.HasMissedQuery(session);
    reachability_.RecordContact(tick, session);
    if (has_missed_query) table_.MirrorSession(session);
  }
  if (packet.kind == PacketKind::kIcmpError) return;  // RFC 5508 REQ-6.
  AdoptIfOutdated(now, session);
  RecordPacket(now, session, tick);
  if (packet.kind == PacketKind::kTcp) return TrackSegment(now, session, packet, direction);
  if (packet.kind == PacketKind::kUdp && session.remote_port == packet::udp::kDnsPort) {
    // A checkpoint suffices, because a takeover gives every DNS session the ordinary timeout.
    session.flow_state = session.dns_tracker.TrackDatagram(session.flow_state, packet, direction);
    table_.timers().UpdateTimer(session);
  }
  logger_.ScheduleCheckpoint(now, session);
}

void PacketTracker::TrackSegment(Time now, Session& session, const packet::PacketView& segment,
                                 Direction direction) {
  TcpTracker& tracker = session.tcp_tracker;
  probes_.CancelProbe(session);
  FlowState state = session.flow_state;
  // Until the previous lease ends, a segment may be a replayed one of an earlier connection.
  if (tracker.IsInherited() && now >= lifetimes_.GetPreviousLeaseEndTime()) {
    state = tracker.VerifyConnection(state, segment, direction);
  }
  state = tracker.TrackSegment(state, segment, direction);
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
  table_.MirrorSession(session);
  if (tracker.HasUnverifiedClose()) table_.timers().UpdateTimer(session);
  logger_.ScheduleCheckpoint(now, session);
}

void PacketTracker::TrackActivity(Time now, Session& session, const MirroredActivity& activity) {
  AdoptIfOutdated(now, session);
  RevertIgnoredReset(now, session, activity.last_segments);
  const Tick tick = ToTick(activity.last_packet_time);
  if (tick < session.last_packet_tick) return;
  if (session.protocol == packet::Protocol::kTcp && !IsClosed(session.flow_state)) {
    CatchUp(now, session, activity.last_segments);
  }
  if (tick == session.last_packet_tick) return;
  RecordPacket(now, session, tick);
  // No fast path translates an overdue session, so this packet has preceded that verdict.
  if ((session.flow_state & kOverdue) != 0) {
    ChangeFlowState(now, session, session.flow_state & ~kOverdue);
  } else {
    logger_.ScheduleCheckpoint(now, session);
  }
}

void PacketTracker::CatchUp(Time now, Session& session, const TcpTracker::LastSegments& segments) {
  // Before the handshake, the numbers are those of the tuple's previous connection.
  if ((session.flow_state & kAnswered) == 0) return;
  RevertIgnoredReset(now, session, segments);
  // Later ones may be copies of its segments. A session whose tuple is known to be reused has an
  // unverified close.
  const bool may_be_replayed =
      session.tcp_tracker.HasUnverifiedClose() ||
      lifetimes_.GetAge(now, session) <= kMaxReplayDelay ||
      (session.tcp_tracker.IsInherited() && now < lifetimes_.GetPreviousLeaseEndTime());
  session.tcp_tracker.CatchUp(segments, /*may_jump=*/!may_be_replayed);
}

// Until each replica has applied a RST, its fast path translates the VM's next segments.
void PacketTracker::RevertIgnoredReset(Time now, Session& session,
                                       const TcpTracker::LastSegments& segments) {
  if (session.protocol != packet::Protocol::kTcp || !segments.vm) return;
  const FlowState state = session.tcp_tracker.RevertIgnoredReset(session.flow_state, *segments.vm);
  if (state != session.flow_state) ChangeFlowState(now, session, state);
}

void PacketTracker::TrackMissedEvent(Time now, Session& session) {
  if (session.protocol == packet::Protocol::kTcp) {
    probes_.CancelProbe(session);
    session.tcp_tracker.MarkUnverifiedClose();
    table_.timers().UpdateTimer(session);
  } else {
    session.dns_tracker.GiveUp();
    session.flow_state &= ~kAnswered;
  }
  logger_.ScheduleCheckpoint(now, session);
}

void PacketTracker::AdoptIfOutdated(Time now, Session& session) {
  if (!lifetimes_.IsOutdated(session)) return;
  const FlowState state = lifetimes_.ApplyLaggingTakeover(session);
  if (state != session.flow_state) ChangeFlowState(now, session, state);
}

void PacketTracker::ChangeFlowState(Time now, Session& session, FlowState state) {
  lifetimes_.SetFlowState(session, state);
  session.is_expiring = false;
  table_.MirrorSession(session);
  table_.timers().UpdateTimer(session);
  logger_.LogUpdate(now, session);
}

void PacketTracker::CancelExpiry(Time now, Session& session) {
  if (!std::exchange(session.is_expiring, false)) return;
  table_.MirrorSession(session);
  logger_.ScheduleCheckpoint(now, session);
}

void PacketTracker::RecordPacket(Time now, Session& session, Tick packet_tick) {
  session.last_packet_tick = std::max(packet_tick, session.last_packet_tick);
  CancelExpiry(now, session);
}

}  // namespace shardnat::nat
