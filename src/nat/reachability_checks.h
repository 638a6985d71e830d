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
  ReachabilityChecks(const SessionStore& store, const SessionLifetimes& lifetimes, Arena& arena);

  // For a new session, a packet from its VM, or the host's answer.
  void RecordContact(Tick tick, const Session& session) { GetState(session) = {tick, 0}; }
  void RemoveSession(SessionId id) { queue_.EraseSession(id); }

  // The number of queries since the last contact, which replicas copy from the owner.
  uint8_t GetQueryCount(const Session& session) const { return GetState(session).query_count; }
  bool HasMissedQuery(const Session& session) const { return GetQueryCount(session) > 1; }
  void ApplyQueryCount(Tick tick, const Session& session, uint8_t query_count);

  // The latest tick for the first call of QueueIfDue().
  Tick GetCheckTick(const Session& session) const {
    return GetState(session).tick + GetCheckInterval(session);
  }
  // Queues a query if `session` is due. Returns the tick of the next call.
  Tick QueueIfDue(Tick tick, const Session& session);
  // Passes a few of the queued sessions to `send_query`. Returns the time of the next call.
  Time SendQueries(Time now, Tick tick, absl::FunctionRef<void(const Session&)> send_query);
  // Whether queries have had no answer for about the idle timeout of `session`.
  bool IsUnreachable(const Session& session) const;

 private:
  struct State {
    Tick tick;  // Of the last contact or query.
    uint8_t query_count;
  };

  State& GetState(const Session& session) const { return states_[store_.GetId(session)]; }
  Tick GetRetryInterval(const Session& session) const;
  Tick GetCheckInterval(const Session& session) const;
  bool IsDue(Tick tick, const Session& session) const;

  const SessionStore& store_;
  const SessionLifetimes& lifetimes_;
  std::span<State> states_;
  PacedQueue queue_;
};

}  // namespace shardnat::nat
