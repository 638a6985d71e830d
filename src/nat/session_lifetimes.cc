#include "nat/session_lifetimes.h"

namespace shardnat::nat {

using packet::Protocol;

SessionLifetimes::SessionLifetimes(const SessionStore& store, Arena& arena,
                                   const Settings& settings, TickClock clock)
    : store_(store),
      clock_(clock),
      timeout_policy_{settings.timeouts},
      outage_extension_(settings.outage_extension),
      history_(arena.AllocateArray<History>(store.GetPortSpace().GetPortCount() + 1)) {}

bool SessionLifetimes::SetTimeoutPolicy(const TimeoutPolicy& policy) {
  if (policy == timeout_policy_) return false;
  timeout_policy_ = policy;
  return true;
}

void SessionLifetimes::StartOwning(Time now, Inheritance inheritance, Duration lease) {
  if (inheritance != Inheritance::kComplete) takeover_tick_ = clock_.ToTick(now) + 1;
  if (inheritance == Inheritance::kLagging) {
    lagging_takeover_tick_ = std::max(takeover_tick_, lagging_takeover_tick_ + 1);
  }
  lease_tick_count_ = ToTickCount(lease);
  previous_lease_end_time_ = now + lease;
}

void SessionLifetimes::SetStaleLease(Time replacement_time, Time end_time) {
  const bool exists = end_time != Time::min();
  buddy_replacement_tick_ = exists ? clock_.ToTick(replacement_time) : 0;
  stale_lease_end_tick_ = exists ? clock_.ToTick(end_time) + 1 : 0;
}

void SessionLifetimes::RecordCreation(Time now, Session& session) {
  const Tick tick = clock_.ToTick(now);
  session.last_packet_tick = std::max(tick, lagging_takeover_tick_);
  GetHistory(session) = {.creation_tick = tick, .takeover_tick = 0, .host_outage_tick = 0};
}

void SessionLifetimes::SetFlowState(Session& session, FlowState state) {
  if ((state & kOverdue) != 0) GetHistory(session).takeover_tick = GetTakeoverTick(session);
  session.flow_state = state;
}

FlowState SessionLifetimes::ApplyLaggingTakeover(Session& session) const {
  const FlowState state = GetEffectiveState(session);
  session.last_packet_tick = lagging_takeover_tick_;
  session.MarkInherited();
  return state;
}

Duration SessionLifetimes::GetAge(Time now, const Session& session) const {
  return (clock_.ToTick(now) - GetHistory(session).creation_tick) * kTickDuration;
}

Duration SessionLifetimes::GetIdleDuration(Time now, const Session& session) const {
  return std::max(now - clock_.ToTime(GetLastPacketTick(session)), Duration::zero());
}

const IdleTimeouts& SessionLifetimes::GetTimeouts(TenantId tenant) const {
  const auto entry = timeout_policy_.by_tenant.find(tenant);
  return entry == timeout_policy_.by_tenant.end() ? timeout_policy_.defaults : entry->second;
}

Duration SessionLifetimes::GetIdleTimeout(const Session& session) const {
  const IdleTimeouts& timeouts = GetTimeouts(session.tenant);
  const bool is_answered = (GetEffectiveState(session) & kAnswered) != 0;
  if (session.protocol == Protocol::kIcmp) return timeouts.icmp;
  if (session.protocol == Protocol::kUdp) {
    // A failed owner may have translated another query.
    const bool is_finished = is_answered && !IsOlderThanTakeover(session);
    return is_finished ? std::min(timeouts.answered_dns, timeouts.udp) : timeouts.udp;
  }
  // A close that may be stale counts only once a probe has been answered.
  if (IsClosed(session.flow_state) && !session.tcp_tracker.MayBeStaleClose(session.flow_state)) {
    return timeouts.tcp_closed;
  }
  return is_answered ? timeouts.tcp_established : timeouts.tcp_opening;
}

Tick SessionLifetimes::GetExpiryTick(const Session& session) const {
  Tick idle_start = GetLastPacketTick(session);
  if ((session.flow_state & kOverdue) != 0) {
    idle_start = std::max(idle_start, GetLastUnloggedPacketTick(session));
  }
  return GetDeadlineTick(idle_start, GetIdleTimeout(session));
}

bool SessionLifetimes::IsFinished(const Session& session) const {
  if (session.protocol != Protocol::kUdp) return IsClosed(session.flow_state);
  return GetIdleTimeout(session) < GetTimeouts(session.tenant).udp;
}

void SessionLifetimes::RecordHostOutage(const Session& session, Duration delay) {
  Tick& tick = GetHistory(session).host_outage_tick;
  tick =
      std::max(tick, GetLastPacketTick(session) + ToTickCount(std::min(delay, outage_extension_)));
}

bool SessionLifetimes::HasOutageSince(Tick tick) const {
  return outages_ != nullptr && outages_->GetDelay(clock_.ToTime(tick)) > 0s;
}

Tick SessionLifetimes::GetOutageExpiryTick(const Session& session) const {
  if (!CanOutageDelayExpiry(session)) return 0;
  const Tick packet_tick = GetLastPacketTick(session);
  const Duration delay = outages_ == nullptr ? 0s : outages_->GetDelay(clock_.ToTime(packet_tick));
  const Tick idle_start = packet_tick + std::min(delay, outage_extension_) / kTickDuration;
  return GetDeadlineTick(std::max(idle_start, GetHistory(session).host_outage_tick),
                         GetIdleTimeout(session));
}

Tick SessionLifetimes::GetOverdueExpiryTick(const Session& session) const {
  return GetDeadlineTick(GetLastUnloggedPacketTick(session), GetIdleTimeout(session));
}

Tick SessionLifetimes::GetDeposedLeaseEndTick(const Session& session) const {
  // A lease that was granted before the session became overdue ends before the session does.
  const bool is_held_by_replaced_buddy =
      (session.flow_state & kOverdue) == 0 &&
      GetHistory(session).creation_tick <= buddy_replacement_tick_;
  return std::max(GetTakeoverTick(session) + lease_tick_count_,
                  is_held_by_replaced_buddy ? stale_lease_end_tick_ : 0);
}

Tick SessionLifetimes::GetPortReleaseTick(const Session& session) const {
  const Tick lease_end_tick = GetDeposedLeaseEndTick(session);
  if (!session.has_ended) return lease_end_tick;
  // Leases are granted in the log's order, so a replica with a later one knows of the end.
  return std::min(lease_end_tick, GetLastPacketTick(session) + 1 + lease_tick_count_);
}

FlowProgress SessionLifetimes::DescribeProgress(Time now, const Session& session) const {
  const Tick tick = clock_.ToTick(now);
  return {.flow_state = GetEffectiveState(session),
          .last_packet_age = GetMinimumAge(tick, GetLastPacketTick(session)),
          .takeover_age = GetMinimumAge(tick, GetTakeoverTick(session)),
          .tcp_tracker = session.protocol == Protocol::kTcp ? session.tcp_tracker : TcpTracker(),
          .is_expiring = session.is_expiring,
          .has_ended = session.has_ended,
          .is_number_uncommitted = session.is_number_uncommitted,
          .connection_number = session.connection_number};
}

SessionRecord SessionLifetimes::DescribeSession(Time now, const Session& session) const {
  return {.binding = {session.GetPublicEndpoint(), session.GetFlow(), session.vm, session.referrer},
          .progress = DescribeProgress(now, session),
          .age = std::max<Tick>(ToTickCount(GetAge(now, session)), 1)};
}

void SessionLifetimes::ApplyProgress(Time now, Session& session, const FlowProgress& progress) {
  session.flow_state = progress.flow_state;
  if ((progress.flow_state & kOverdue) != 0) {
    GetHistory(session).takeover_tick = clock_.SubtractAge(now, progress.takeover_age);
  }
  session.is_expiring = progress.is_expiring != 0;
  session.last_packet_tick =
      std::max(clock_.SubtractAge(now, progress.last_packet_age), lagging_takeover_tick_);
  if (session.protocol == Protocol::kTcp) session.tcp_tracker = progress.tcp_tracker;
  session.MarkInherited();
}

void SessionLifetimes::ApplyHistory(Time now, const Session& session, const SessionRecord& record) {
  GetHistory(session) = {clock_.SubtractAge(now, record.age),
                         clock_.SubtractAge(now, record.progress.takeover_age),
                         /*host_outage_tick=*/0};
}

FlowState SessionLifetimes::GetEffectiveState(const Session& session) const {
  if (!IsOutdated(session)) return session.flow_state;
  return (session.flow_state & ~(kOverdue | kRenewing)) |
         (session.protocol == Protocol::kTcp ? kAnswered : 0);
}

Tick SessionLifetimes::GetTakeoverTick(const Session& session) const {
  const History& history = GetHistory(session);
  const bool is_affected =
      history.creation_tick < takeover_tick_ && (GetEffectiveState(session) & kOverdue) == 0;
  return std::max(history.takeover_tick, is_affected ? takeover_tick_ : 0);
}

Tick SessionLifetimes::GetLastUnloggedPacketTick(const Session& session) const {
  return GetTakeoverTick(session) + (IsClosed(session.flow_state) ? 0 : lease_tick_count_);
}

}  // namespace shardnat::nat
