// The methods with which a SessionTable learns of packets that it has not translated itself.

#include "nat/session_table.h"

namespace shardnat::nat {

void SessionTable::PullMirroredActivity(Time now, Session& session) {
  if (mirror_ == nullptr || session.status != SessionStatus::kLive) return;
  const std::optional<MirroredActivity> activity = mirror_->ReadActivity(now, GetId(session));
  if (activity && RecordUntrackedPacket(now, session, activity->last_packet_time) &&
      session.protocol == packet::Protocol::kTcp && !IsClosed(session.flow_state)) {
    session.tcp_tracker.CatchUp(activity->last_segments);
  }
}

void SessionTable::TrackBuddyActivity(Time now, Session& session, Time packet_time,
                                      bool has_close) {
  if (session.status != SessionStatus::kLive) return;
  RecordUntrackedPacket(now, session, packet_time);
  if (session.protocol != packet::Protocol::kTcp) {
    session.dns_tracker.GiveUp();  // The buddy may have translated a query.
    session.flow_state &= ~kAnswered;
  } else if (has_close) {
    session.tcp_tracker.MarkUnverifiedClose();
    UpdateTimer(session);
  }
}

bool SessionTable::RecordUntrackedPacket(Time now, Session& session, Time packet_time) {
  if (lifetimes_.IsOutdated(session)) AdoptOutdatedSession(now, session);
  const Tick tick = clock_.ToTick(std::max(packet_time, clock_.GetOrigin()));
  if (tick <= session.last_packet_tick) return false;
  session.last_packet_tick = tick;
  // The fast path translates no overdue session, so this packet has preceded that verdict.
  if ((session.flow_state & kOverdue) != 0) {
    ChangeFlowState(now, session, session.flow_state & ~kOverdue);
  } else {
    checkpoints_.AddSession(now, GetId(session));
  }
  return true;
}

void SessionTable::RecordUnseenPackets(Time time) {
  if (lifetimes_.RecordUnseenPackets(std::max(time, clock_.GetOrigin()))) timers_.FireAllEarly();
}

}  // namespace shardnat::nat
