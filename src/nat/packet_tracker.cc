#include "nat/packet_tracker.h"

#include <algorithm>
#include <utility>

#include "base/check.h"

namespace shardnat::nat {

bool PacketTracker::ConfirmByPacket(Session& session, const packet::PacketView& packet,
                                    Direction direction) {
  SHARDNAT_CHECK(session.status == SessionStatus::kUnconfirmed);
  // The remote endpoint knows the binding, or the VM has received a segment through it.
  const bool is_proof = direction == Direction::kInbound || (packet.HasTcpFlag(packet::tcp::kAck) &&
                                                             !packet.HasTcpFlag(packet::tcp::kRst));
  if (is_proof) session.status = SessionStatus::kLive;
  return is_proof;
}

void PacketTracker::StartRenewal(Time now, Session& session) {
  AdoptIfOutdated(now, session);
  RecordPacket(now, session, ToTick(now));
  ChangeIdleState(now, session, IdleState::kRenewing);
}

void PacketTracker::FinishRenewal(Time now, Session& session) {
  if (session.idle_state != IdleState::kRenewing || session.status != SessionStatus::kLive) return;
  ChangeIdleState(now, session, IdleState::kCurrent);
}

void PacketTracker::TrackPacket(Time now, Session& session, const packet::PacketView& packet,
                                Direction direction) {
  const Tick tick = ToTick(now);
  if (direction == Direction::kOutbound) {
    if (session.query_count != 0) logger_.ScheduleCheckpoint(now, session);
    const bool has_missed_query = ReachabilityChecks::HasMissedQuery(session);
    ReachabilityChecks::RecordContact(tick, session);
    if (has_missed_query) {
      table_.PublishSession(session);
      logger_.LogUpdate(now, session);  // After a takeover the old count would drop replies.
    }
  }
  if (packet.kind == packet::PacketKind::kIcmpError) return;  // RFC 5508 REQ-6.
  AdoptIfOutdated(now, session);
  RecordPacket(now, session, tick);
  // The Create stands for the packets of its tick, such as nearly every first packet.
  if (tick != session.creation_tick) logger_.ScheduleCheckpoint(now, session);
}

void PacketTracker::TrackActivity(Time now, Session& session, Time last_packet_time) {
  AdoptIfOutdated(now, session);
  const Tick tick = ToTick(last_packet_time);
  if (tick <= session.last_packet_tick) return;
  RecordPacket(now, session, tick);
  // No fast path translates an overdue session, so this packet has preceded that verdict.
  if (session.IsPastTimeout()) {
    ChangeIdleState(now, session, IdleState::kCurrent);
  } else {
    logger_.ScheduleCheckpoint(now, session);
  }
}

void PacketTracker::AdoptIfOutdated(Time now, Session& session) {
  if (!lifetimes_.IsOutdated(session) || session.has_ended) return;
  session.last_packet_tick = lifetimes_.GetLastPacketTick(session);
  if (session.idle_state == IdleState::kCurrent) return;
  const bool is_dormant = session.idle_state == IdleState::kDormant;
  ChangeIdleState(now, session, is_dormant ? IdleState::kDormant : IdleState::kCurrent);
}

uint64_t PacketTracker::ChangeIdleState(Time now, Session& session, IdleState state) {
  table_.SetIdleState(session, state);
  session.is_expiring = false;
  table_.PublishSession(session);
  table_.UpdateTimer(session);
  return logger_.LogUpdate(now, session);
}

void PacketTracker::CancelExpiry(Time now, Session& session) {
  if (!session.is_expiring) return;
  session.is_expiring = false;
  table_.PublishSession(session);
  logger_.LogUpdate(now, session);  // Until then a buddy without its owner drops the packets.
}

void PacketTracker::RecordPacket(Time now, Session& session, Tick packet_tick) {
  session.last_packet_tick = std::max(packet_tick, session.last_packet_tick);
  CancelExpiry(now, session);
}

}  // namespace shardnat::nat
