#include "nat/session_lifetimes.h"

namespace shardnat::nat {

using packet::Protocol;

SessionLifetimes::SessionLifetimes(const Settings& settings, TickClock clock)
    : clock_(clock),
      timeout_policy_{settings.timeouts},
      outage_extension_(settings.outage_extension) {}

bool SessionLifetimes::SetTimeoutPolicy(const TimeoutPolicy& policy) {
  if (policy == timeout_policy_) return false;
  timeout_policy_ = policy;
  return true;
}

void SessionLifetimes::StartOwning(Time now, Inheritance inheritance,
                                   Duration confirmation_timeout) {
  if (inheritance != Inheritance::kComplete) takeover_tick_ = clock_.ToTick(now) + 1;
  if (inheritance == Inheritance::kLagging) {
    lagging_takeover_tick_ = std::max(takeover_tick_, lagging_takeover_tick_ + 1);
  }
  lease_tick_count_ = confirmation_tick_count_ = ToTickCount(confirmation_timeout);
}

void SessionLifetimes::SetStaleLease(Time replacement_time, Time end_time, Time last_return_time,
                                     Duration max_duration) {
  const bool exists = end_time != Time::min();
  replacement_tick_ = exists ? clock_.ToTick(replacement_time) : 0;
  stale_lease_end_tick_ = exists ? clock_.ToTick(end_time) + 1 : 0;
  last_return_tick_ = last_return_time != Time::min() ? clock_.ToTick(last_return_time) + 1 : 0;
  lease_tick_count_ = std::max(confirmation_tick_count_, ToTickCount(max_duration));
}

void SessionLifetimes::RecordCreation(Time now, Session& session) {
  const Tick tick = clock_.ToTick(now);
  session.last_packet_tick = std::max(tick, lagging_takeover_tick_);
  session.creation_tick = tick;
}

void SessionLifetimes::ForgetHostOutage(const Session& session) {
  if (!host_outage_ticks_.empty()) host_outage_ticks_.erase(session.GetPublicEndpoint());
}

void SessionLifetimes::SetIdleState(Session& session, IdleState state) {
  if (state == IdleState::kOverdue) session.takeover_tick = GetTakeoverTick(session);
  if (state == IdleState::kDormant) session.takeover_tick = GetLossTick(session);
  session.idle_state = state;
}

Duration SessionLifetimes::GetAge(Time now, const Session& session) const {
  return (clock_.ToTick(now) - session.creation_tick) * kTickDuration;
}

Duration SessionLifetimes::GetIdleDuration(Time now, const Session& session) const {
  return std::max(now - clock_.ToTime(GetLastPacketTick(session)), Duration::zero());
}

Duration SessionLifetimes::GetIdleTimeout(const Session& session) const {
  const auto& by_tenant = timeout_policy_.by_tenant;
  const auto entry = by_tenant.empty() ? by_tenant.end() : by_tenant.find(session.tenant);
  const IdleTimeouts& timeouts =
      entry == by_tenant.end() ? timeout_policy_.defaults : entry->second;
  if (session.protocol == Protocol::kTcp) return timeouts.tcp_established;
  return session.protocol == Protocol::kUdp ? timeouts.udp : timeouts.icmp;
}

Tick SessionLifetimes::GetExpiryTick(const Session& session) const {
  Tick idle_start = GetLastPacketTick(session);
  if (session.idle_state == IdleState::kOverdue) {
    idle_start = std::max(idle_start, GetLastUnloggedPacketTick(session));
  }
  return GetDeadlineTick(idle_start, GetIdleTimeout(session));
}

void SessionLifetimes::RecordHostOutage(const Session& session, Duration delay) {
  if (delay <= 0s) return;
  Tick& tick = host_outage_ticks_[session.GetPublicEndpoint()];
  tick =
      std::max(tick, GetLastPacketTick(session) + ToTickCount(std::min(delay, outage_extension_)));
}

bool SessionLifetimes::HasOutageSince(Tick tick) const {
  return outages_ != nullptr && outages_->GetDelay(clock_.ToTime(tick)) > 0s;
}

Tick SessionLifetimes::GetOutageExpiryTick(const Session& session) const {
  if (!CanOutageDelayExpiry()) return 0;
  const Tick packet_tick = GetLastPacketTick(session);
  const Duration delay = outages_ == nullptr ? 0s : outages_->GetDelay(clock_.ToTime(packet_tick));
  const Tick idle_start = packet_tick + std::min(delay, outage_extension_) / kTickDuration;
  const auto host_outage = host_outage_ticks_.find(session.GetPublicEndpoint());
  const Tick host_outage_tick = host_outage == host_outage_ticks_.end() ? 0 : host_outage->second;
  return GetDeadlineTick(std::max(idle_start, host_outage_tick), GetIdleTimeout(session));
}

Tick SessionLifetimes::GetOverdueExpiryTick(const Session& session) const {
  return GetDeadlineTick(GetLastUnloggedPacketTick(session), GetIdleTimeout(session));
}

bool SessionLifetimes::MayBeHeld(const Session& session) const {
  return session.creation_tick <= replacement_tick_;
}

Tick SessionLifetimes::GetLossTick(const Session& session) const {
  // A replica that was replaced after the session became overdue does not translate it.
  const bool is_held = MayBeHeld(session) && !session.IsPastTimeout();
  return std::max(GetTakeoverTick(session),
                  is_held ? stale_lease_end_tick_ - lease_tick_count_ : 0);
}

Tick SessionLifetimes::GetStaleLeaseEndTick(Tick loss_tick) const {
  return std::min(stale_lease_end_tick_, loss_tick + 1 + lease_tick_count_);
}

Tick SessionLifetimes::GetLateUseTick(Tick loss_tick, bool may_be_held) const {
  const Tick tick = std::min(std::max(may_be_held ? stale_lease_end_tick_ : 0, last_return_tick_),
                             loss_tick + lease_tick_count_);
  return tick > loss_tick + confirmation_tick_count_ ? tick : 0;
}

Tick SessionLifetimes::GetPortReleaseTick(const Session& session) const {
  const Tick takeover_end_tick = GetLastUnloggedPacketTick(session);
  if (!session.has_ended) {
    return std::max(takeover_end_tick,
                    MayBeHeld(session) ? GetStaleLeaseEndTick(GetLossTick(session)) : 0);
  }
  // Leases are granted in the log's order, so a replica with a later one knows of the end.
  // After a kLagging takeover, the previous owner may not have known.
  return std::max(
      std::min(takeover_end_tick, session.last_packet_tick + 1 + confirmation_tick_count_),
      MayBeHeld(session) ? GetStaleLeaseEndTick(GetLastPacketTick(session)) : 0);
}

Tick SessionLifetimes::GetDormancyEndTick(const Session& session) const {
  const Tick idle_start = std::max(GetLastPacketTick(session),
                                   GetLateUseTick(GetLossTick(session), MayBeHeld(session)));
  return std::max(GetPortReleaseTick(session),
                  GetDeadlineTick(idle_start, GetIdleTimeout(session)));
}

FlowProgress SessionLifetimes::DescribeProgress(Time now, const Session& session) const {
  const Tick tick = clock_.ToTick(now);
  return {
      .idle_state = GetEffectiveState(session),
      .last_packet_age = GetMinimumAge(tick, GetLastPacketTick(session)),
      .takeover_age = GetMinimumAge(tick, GetTakeoverTick(session)),
      .is_expiring = session.is_expiring,
      .has_ended = session.is_end_logged ? FlowProgress::kEndIsLogged : uint8_t{session.has_ended},
      .is_number_uncommitted = session.is_number_uncommitted,
      .connection_number = session.connection_number};
}

SessionRecord SessionLifetimes::DescribeSession(Time now, SessionId id,
                                                const Session& session) const {
  return {
      .binding = {id, session.GetPublicEndpoint(), session.GetFlow(), session.vm, session.referrer},
      .progress = DescribeProgress(now, session),
      .age = std::max<Tick>(ToTickCount(GetAge(now, session)), 1)};
}

void SessionLifetimes::ApplyProgress(Time now, Session& session, const FlowProgress& progress) {
  session.idle_state = progress.idle_state;
  if (session.IsPastTimeout()) {
    session.takeover_tick = clock_.SubtractAge(now, progress.takeover_age);
  }
  session.is_expiring = progress.is_expiring != 0;
  session.last_packet_tick =
      std::max(clock_.SubtractAge(now, progress.last_packet_age), lagging_takeover_tick_);
}

void SessionLifetimes::ApplyHistory(Time now, Session& session, const SessionRecord& record) {
  session.creation_tick = clock_.SubtractAge(now, record.age);
  session.takeover_tick = clock_.SubtractAge(now, record.progress.takeover_age);
  ForgetHostOutage(session);
}

IdleState SessionLifetimes::GetEffectiveState(const Session& session) const {
  const bool is_restarted = IsOutdated(session) && session.idle_state != IdleState::kDormant;
  return is_restarted ? IdleState::kCurrent : session.idle_state;
}

Tick SessionLifetimes::GetTakeoverTick(const Session& session) const {
  // A kLagging takeover, which may have lost a renewal, counts as a packet.
  if (session.idle_state == IdleState::kDormant) {
    return std::max(session.takeover_tick, GetLastPacketTick(session));
  }
  const bool is_affected =
      session.creation_tick < takeover_tick_ && GetEffectiveState(session) != IdleState::kOverdue;
  return std::max(session.takeover_tick, is_affected ? takeover_tick_ : 0);
}

Tick SessionLifetimes::GetLastUnloggedPacketTick(const Session& session) const {
  return GetTakeoverTick(session) + confirmation_tick_count_;
}

}  // namespace shardnat::nat
