#pragma once

#include "nat/probe_schedule.h"
#include "nat/reachability_checks.h"
#include "nat/session_lifetimes.h"
#include "nat/timer_array.h"

namespace shardnat::nat {

// An owner announces an expiry this long before it is due. See Session::is_expiring.
inline constexpr Tick kExpiryNoticeTickCount = 3;

// One timer for each session, which is never later than the session's expiry, the announcement of
// that, its next keepalive or its next reachability check. Packets do not move it.
class SessionTimers : public TimerArray {
 public:
  // `store` and `lifetimes` must outlive this object.
  SessionTimers(const SessionStore& store, const SessionLifetimes& lifetimes, Arena& arena,
                const Settings& settings)
      : TimerArray(arena, store.GetPortSpace().GetPortCount() + 1),
        store_(store),
        lifetimes_(lifetimes),
        probes_(store, lifetimes, arena, settings),
        reachability_(store, lifetimes, arena) {}

  void UpdateTimer(const Session& session) {
    if (session.has_ended) {
      return SetTimer(store_.GetId(session), lifetimes_.GetPortReleaseTick(session));
    }
    SetTimer(store_.GetId(session),
             std::min({lifetimes_.GetExpiryTick(session) - GetNoticeTickCount(session),
                       probes_.GetProbeTick(session), reachability_.GetCheckTick(session)}));
  }
  void RemoveSession(SessionId id) {
    CancelTimer(id);
    probes_.RemoveSession(id);
    reachability_.RemoveSession(id);
  }
  // 0 if the expiry needs no announcement, or has had it.
  static Tick GetNoticeTickCount(const Session& session) {
    return session.is_expiring || IsClosed(session.flow_state) ? 0 : kExpiryNoticeTickCount;
  }

  ProbeSchedule& probes() { return probes_; }
  ReachabilityChecks& reachability() { return reachability_; }

 private:
  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  ProbeSchedule probes_;
  ReachabilityChecks reachability_;
};

}  // namespace shardnat::nat
