#pragma once

#include "nat/reachability_checks.h"
#include "nat/session_lifetimes.h"
#include "nat/timer_array.h"

namespace shardnat::nat {

// An owner announces an expiry this long before it is due. See Session::is_expiring.
inline constexpr Tick kExpiryNoticeTickCount = 3;

// One timer for each session, which is never later than the session's expiry, the announcement of
// that or its next reachability check. Packets do not move it.
class SessionTimers : public TimerArray {
 public:
  // `store` and `lifetimes` must outlive this object.
  SessionTimers(const SessionStore& store, const SessionLifetimes& lifetimes, Arena& arena)
      : TimerArray(arena, store.GetPortSpace().GetPortCount() + 1),
        store_(store),
        lifetimes_(lifetimes),
        reachability_(store, lifetimes, arena) {}

  void UpdateTimer(const Session& session) {
    if (session.has_ended) {
      return SetTimer(store_.GetId(session), lifetimes_.GetPortReleaseTick(session));
    }
    SetTimer(store_.GetId(session),
             std::min(lifetimes_.GetExpiryTick(session) - GetNoticeTickCount(session),
                      reachability_.GetCheckTick(session)));
  }
  void RemoveSession(SessionId id) {
    CancelTimer(id);
    reachability_.RemoveSession(id);
  }
  // 0 once the expiry is announced.
  static Tick GetNoticeTickCount(const Session& session) {
    return session.is_expiring ? 0 : kExpiryNoticeTickCount;
  }

  ReachabilityChecks& reachability() { return reachability_; }

 private:
  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  ReachabilityChecks reachability_;
};

}  // namespace shardnat::nat
