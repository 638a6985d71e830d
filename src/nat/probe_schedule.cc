#include "nat/probe_schedule.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

// The interval between unanswered probes doubles, up to this many times `first_probe_delay`.
constexpr Tick kMaxBackoffFactor = 6;

}  // namespace

ProbeSchedule::ProbeSchedule(const SessionStore& store, const SessionLifetimes& lifetimes,
                             Arena& arena, const Settings& settings)
    : store_(store),
      lifetimes_(lifetimes),
      first_delay_tick_count_(ToTickCount(settings.first_probe_delay)),
      second_delay_tick_count_(ToTickCount(settings.second_probe_delay)),
      states_(arena.AllocateArray<State>(store.GetPortSpace().GetPortCount() + 1)),
      queue_(store, arena),
      closed_queue_(store, arena, PacedQueue::Pacing::kByBacklog) {}

void ProbeSchedule::StartOwning(Tick tick) { ownership_start_tick_ = tick; }

void ProbeSchedule::RemoveSession(SessionId id) {
  queue_.EraseSession(id);
  closed_queue_.EraseSession(id);
  states_[id] = {};
}

bool ProbeSchedule::TryRecordAnswer(const Session& session, uint32_t probe_id) {
  State& state = GetState(session);
  if (probe_id != state.pending_probe_tick ||
      state.pending_probe_tick <= std::max(session.last_packet_tick, ownership_start_tick_)) {
    return false;
  }
  const bool is_first = GetAckCount(session) == 0 || session.tcp_tracker.HasUnverifiedClose();
  state.ack_count = is_first ? 1 : 2;
  if (is_first) state.ack_tick = state.pending_probe_tick;
  state.pending_probe_tick = 0;
  return true;
}

uint8_t ProbeSchedule::GetAckCount(const Session& session) const {
  const State& state = GetState(session);
  const Tick first_valid_tick =
      std::max(ownership_start_tick_ + 1, lifetimes_.GetUnseenPacketsTick());
  return state.ack_tick >= first_valid_tick ? state.ack_count : 0;
}

Tick ProbeSchedule::GetProbeTick(const Session& session) const {
  if (session.protocol != packet::Protocol::kTcp || (session.flow_state & kAnswered) == 0) {
    return kNeverTick;
  }
  if (IsClosed(session.flow_state) && !session.tcp_tracker.MayBeStaleClose(session.flow_state)) {
    return kNeverTick;
  }
  const Tick idle_start = std::max(session.last_packet_tick, ownership_start_tick_);
  const uint8_t ack_count = GetAckCount(session);
  // A handoff loses the previous owner's schedule for the second probe after a FIN.
  const bool needs_first_probe = lifetimes_.IsOlderThanTakeover(session) ||
                                 (session.flow_state & (kOutboundFinished | kInboundFinished)) != 0;
  if (IsClosed(session.flow_state) || session.tcp_tracker.HasUnverifiedClose()) {
    // The answer precedes the end of the closed timeout.
    const Duration closed_timeout = lifetimes_.GetTimeouts(session.tenant).tcp_closed;
    const Tick delay = std::min(first_delay_tick_count_, ToTickCount(closed_timeout / 2));
    if (!IsClosed(session.flow_state)) return idle_start + delay;
    // That timeout continues through a handoff.
    return std::max(std::max(session.last_packet_tick, lifetimes_.GetUnseenPacketsTick()) + delay,
                    ownership_start_tick_ + 1);
  }
  if (ack_count == 0 && needs_first_probe) return idle_start + first_delay_tick_count_;
  if (ack_count != 1) return kNeverTick;
  // A deposed owner or a replaced buddy can translate a close until its lease ends.
  return std::max(std::max(idle_start, GetState(session).ack_tick) + second_delay_tick_count_,
                  lifetimes_.GetDeposedLeaseEndTick(session));
}

Tick ProbeSchedule::QueueIfDue(Tick tick, const Session& session) {
  const Tick probe_tick = GetProbeTick(session);
  if (probe_tick > tick) return probe_tick;
  (IsClosed(session.flow_state) ? closed_queue_ : queue_).InsertSession(session);
  return tick + std::min(first_delay_tick_count_ + (tick - probe_tick),
                         kMaxBackoffFactor * first_delay_tick_count_);
}

Time ProbeSchedule::SendProbes(Time now, Tick tick,
                               absl::FunctionRef<void(const Session&, uint32_t)> send_probe) {
  const auto send_if_due = [&](Session& session) {
    if (GetProbeTick(session) > tick) return;
    GetState(session).pending_probe_tick = tick;
    send_probe(session, tick);
  };
  const Time closed_step_time = closed_queue_.TakeSessions(now, send_if_due);
  return std::min(closed_step_time, queue_.TakeSessions(now, send_if_due));
}

}  // namespace shardnat::nat
