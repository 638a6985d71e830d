#include "nat/probe_schedule.h"

#include <algorithm>
#include <array>

namespace shardnat::nat {
namespace {

constexpr Duration kStepInterval = 5ms;
constexpr size_t kMinProbesPerStep = 4;
constexpr size_t kMaxProbesPerStep = 1024;
// The interval between unanswered probes doubles, up to this many times `first_probe_delay`.
constexpr Tick kMaxBackoffFactor = 6;

}  // namespace

ProbeSchedule::ProbeSchedule(const SessionStore& store, const SessionLifetimes& lifetimes,
                             Arena& arena, const Settings& settings)
    : store_(store),
      lifetimes_(lifetimes),
      first_delay_tick_count_(ToTickCount(settings.first_probe_delay)),
      second_delay_tick_count_(ToTickCount(settings.second_probe_delay)),
      ack_counts_(arena.AllocateArray<uint8_t>(store.GetPortSpace().GetPortCount() + 1)),
      due_ids_(arena, store.GetPortSpace().GetPortCount() + 1) {}

void ProbeSchedule::StartOwning(Tick tick) {
  ownership_start_tick_ = tick;
  std::ranges::fill(ack_counts_.first(store_.GetIdLimit()), 0);
}

void ProbeSchedule::RecordAck(const Session& session) {
  uint8_t& ack_count = ack_counts_[store_.GetId(session)];
  ack_count = ack_count == 0 || session.tcp_tracker.HasUnverifiedClose() ? 1 : 2;
}

Tick ProbeSchedule::GetProbeTick(const Session& session) const {
  if (session.protocol != packet::Protocol::kTcp || (session.flow_state & kAnswered) == 0 ||
      IsClosed(session.flow_state)) {
    return kNeverTick;
  }
  const Tick idle_start = GetIdleStartTick(session);
  if (session.tcp_tracker.HasUnverifiedClose()) return idle_start + first_delay_tick_count_;
  if (!lifetimes_.IsOlderThanTakeover(session)) return kNeverTick;
  const uint8_t ack_count = ack_counts_[store_.GetId(session)];
  if (ack_count == 0) return idle_start + first_delay_tick_count_;
  return ack_count == 1 ? idle_start + second_delay_tick_count_ : kNeverTick;
}

Tick ProbeSchedule::QueueIfDue(Tick tick, const Session& session) {
  const Tick probe_tick = GetProbeTick(session);
  if (probe_tick > tick) return probe_tick;
  due_ids_.InsertId(store_.GetId(session));
  return tick + std::min(first_delay_tick_count_ + (tick - probe_tick),
                         kMaxBackoffFactor * first_delay_tick_count_);
}

Time ProbeSchedule::SendProbes(Time now, Tick tick, absl::FunctionRef<void(Session&)> send_probe) {
  if (!due_ids_.IsEmpty() && now >= next_step_time_) {
    next_step_time_ = GetNextMultiple(now, kStepInterval);
    const size_t count = store_.GetIdLimit() / (kSpreadDuration / kStepInterval) + 1;
    std::array<SessionId, kMaxProbesPerStep> buffer;
    for (const SessionId id : due_ids_.TakeIds(
             std::span(buffer).first(std::clamp(count, kMinProbesPerStep, kMaxProbesPerStep)))) {
      Session& session = *store_.GetSession(id);
      if (session.status == SessionStatus::kLive && GetProbeTick(session) <= tick) {
        send_probe(session);
      }
    }
  }
  return due_ids_.IsEmpty() ? kNever : next_step_time_;
}

}  // namespace shardnat::nat
