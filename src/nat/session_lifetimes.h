#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>

#include "absl/container/flat_hash_map.h"
#include "base/outage_history.h"
#include "nat/records.h"
#include "nat/session.h"
#include "nat/settings.h"

namespace shardnat::nat {

// What a new owner's table may lack of the packets that earlier owners have translated.
enum class Inheritance : uint8_t {
  kComplete,  // Nothing, as after a handoff.
  kRecent,    // Checkpoints.
  kLagging,   // Also the Updates of renewals.
};

// Computes how long each session of one table lives, from its timeout, its last known packet and
// the takeovers and outages that may have lost a later one. It sets no timer and logs nothing.
// journal/session-checkpoints.md explains the rules.
class SessionLifetimes {
 public:
  SessionLifetimes(const Settings& settings, TickClock clock);

  // Returns whether `policy` differs from the previous one.
  bool SetTimeoutPolicy(const TimeoutPolicy& policy);
  // `outages` are those of this worker, and must outlive this object.
  void SetOutageHistory(const OutageHistory& outages) { outages_ = &outages; }
  // See SessionReplica::StartOwning().
  void StartOwning(Time now, Inheritance inheritance, Duration confirmation_timeout);
  // See replication::StaleLease.
  void SetStaleLease(Time replacement_time, Time end_time, Time last_return_time = Time::min(),
                     Duration max_duration = 0s);
  // Packets up to `time` may have been translated without this table learning of them. Its sessions
  // then live as after a takeover at that time. For every role.
  void RecordUnseenPackets(Time time) {
    takeover_tick_ = std::max(takeover_tick_, clock_.ToTick(time) + 1);
  }
  std::optional<Time> GetUnseenPacketsTime() const {
    return takeover_tick_ == 0 ? std::nullopt : std::optional(clock_.ToTime(takeover_tick_ - 1));
  }

  void RecordCreation(Time now, Session& session);
  void RecordRevival(Time now, Session& session) const {
    session.revival_delay = clock_.ToTick(now) - session.creation_tick;
    session.deferred_end = 0;
  }
  void SetIdleState(Session& session, IdleState state);
  // Whether a kLagging takeover has yet to be applied to `session`.
  bool IsOutdated(const Session& session) const {
    return session.last_packet_tick < lagging_takeover_tick_;
  }

  Duration GetAge(Time now, const Session& session) const;
  // Since the session's last revival, or else its creation.
  Duration GetFlowAge(Time now, const Session& session) const {
    return std::max(GetAge(now, session) - session.revival_delay * kTickDuration, Duration::zero());
  }
  Duration GetIdleDuration(Time now, const Session& session) const;
  Duration GetIdleTimeout(const Session& session) const;
  Tick GetLastPacketTick(const Session& session) const {
    return std::max(session.last_packet_tick, lagging_takeover_tick_);
  }
  // When `session` is deleted or becomes overdue.
  Tick GetExpiryTick(const Session& session) const;
  bool CanOutageDelayExpiry() const { return outage_extension_ > 0s; }
  // The outages of the session's host postpone the start of its idle timeout by `delay`.
  void RecordHostOutage(const Session& session, Duration delay);
  void ForgetHostOutage(const Session& session);
  // Whether this worker may have lost a packet that arrived after the start of `tick`.
  bool HasOutageSince(Tick tick) const;
  // When the timeout ends of the last packet that an outage may have lost, or 0.
  Tick GetOutageExpiryTick(const Session& session) const;
  // When the timeout ends of the last packet that a failed owner may not have logged.
  Tick GetOverdueExpiryTick(const Session& session) const;
  // Until then a former replica may translate with `session`, so its flow must keep its endpoint.
  // The return of a lease can make it earlier, as it can the next result.
  Tick GetPortReleaseTick(const Session& session) const;
  // Until then a flow that only a former replica has served may be live. For an expired `session`.
  Tick GetDormancyEndTick(const Session& session) const;
  // For a timer that is set at `now` and waits for one of those two.
  Tick GetNextCheckTick(Tick now, Tick release_tick) const {
    return std::min(release_tick, now + 1 + confirmation_tick_count_);
  }
  // Whether a former replica may have a lease at `now`, and whether that may cover `session`.
  bool HasStaleLease(Tick now) const { return now < stale_lease_end_tick_; }
  bool IsHeldByStaleLease(Tick now, const Session& session) const {
    return HasStaleLease(now) && MayBeHeld(session) && now < GetPortReleaseTick(session);
  }
  // These two are for replicas that were lost by `loss_tick`: the end of their leases, and their
  // last possible packet. The second is 0 if that is within the confirmation timeout.
  Tick GetStaleLeaseEndTick(Tick loss_tick) const;
  Tick GetLateUseTick(Tick loss_tick, bool may_be_held = true) const;

  // Conversions between this replica's ticks and the ages in records.
  FlowProgress DescribeProgress(Time now, const Session& session) const;
  SessionRecord DescribeSession(Time now, SessionId id, const Session& session) const;
  void ApplyProgress(Time now, Session& session, const FlowProgress& progress);
  void ApplyHistory(Time now, Session& session, const SessionRecord& record);

 private:
  // Whether a lease that has not ended may cover `session`.
  bool MayBeHeld(const Session& session) const;
  // The takeover tick of `session` once it is dormant.
  Tick GetLossTick(const Session& session) const;
  IdleState GetEffectiveState(const Session& session) const;
  // The last takeover, by any replica, that may have lost a checkpoint of `session`.
  Tick GetTakeoverTick(const Session& session) const;
  // Until when the owner that lost that takeover may have translated packets of `session`,
  // unless faults overlap.
  Tick GetLastUnloggedPacketTick(const Session& session) const;

  TickClock clock_;
  TimeoutPolicy timeout_policy_;
  Duration outage_extension_;
  const OutageHistory* outages_ = nullptr;
  // By public endpoint, the start of the idle timeout after the outages of the session's host.
  absl::flat_hash_map<Endpoint, Tick> host_outage_ticks_;

  // The tick after this replica's last takeover, and after its last one with Inheritance::kLagging.
  Tick takeover_tick_ = 0;
  Tick lagging_takeover_tick_ = 0;
  Tick confirmation_tick_count_ = 0;
  Tick lease_tick_count_ = 0;
  // Both are 0 unless a former replica may have a lease.
  Tick replacement_tick_ = 0;
  Tick stale_lease_end_tick_ = 0;
  Tick last_return_tick_ = 0;
};

}  // namespace shardnat::nat
