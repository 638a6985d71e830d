#pragma once

#include <cstdint>
#include <span>

#include "nat/paced_queue.h"
#include "nat/session_lifetimes.h"

namespace shardnat::nat {

// Finds the sessions that only undeliverable replies keep alive. If a session has packets but none
// that is known to be from its VM, the owner queries the VM's host, which answers while the VM is
// attached. journal/vm-reachability.md explains the rules.
class ReachabilityChecks {
 public:
  // `store` and `lifetimes` must outlive this object.
  ReachabilityChecks(const SessionStore& store, const SessionLifetimes& lifetimes)
      : lifetimes_(lifetimes), queue_(store) {}

  // For a new session, a packet from its VM, or the host's answer.
  static void RecordContact(Tick tick, Session& session) {
    session.contact_tick = tick;
    session.query_count = 0;
  }
  void RemoveSession(SessionId id) { queue_.EraseSession(id); }

  static bool HasMissedQuery(const Session& session) { return session.query_count > 1; }
  // Replicas copy Session::query_count from the owner.
  static void ApplyQueryCount(Tick tick, Session& session, uint8_t query_count);

  // The latest tick for the first call of QueueIfDue().
  Tick GetCheckTick(const Session& session) const {
    return session.contact_tick + GetCheckInterval(session);
  }
  // Queues a query if `session` is due. Returns the tick of the next call.
  Tick QueueIfDue(Tick tick, const Session& session);
  // Passes a few of the queued sessions to `send_query`. Returns the time of the next call.
  Time SendQueries(Time now, Tick tick, absl::FunctionRef<void(Session&)> send_query);
  // Whether queries have had no answer for about the idle timeout of `session`.
  static bool IsUnreachable(const Session& session);

 private:
  Tick GetRetryInterval(const Session& session) const;
  Tick GetCheckInterval(const Session& session) const;
  bool IsDue(Tick tick, const Session& session) const;

  const SessionLifetimes& lifetimes_;

  PacedQueue queue_;
};

}  // namespace shardnat::nat
