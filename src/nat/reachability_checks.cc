#include "nat/reachability_checks.h"

#include <algorithm>

namespace shardnat::nat {
namespace {

constexpr int kRetriesPerTimeout = 16;
constexpr uint8_t kMaxQueryCount = kRetriesPerTimeout;

}  // namespace

void ReachabilityChecks::ApplyQueryCount(Tick tick, Session& session, uint8_t query_count) {
  if (query_count > session.query_count) session.contact_tick = tick;
  session.query_count = std::min(query_count, kMaxQueryCount);
}

Tick ReachabilityChecks::QueueIfDue(Tick tick, const Session& session) {
  if (IsDue(tick, session)) {
    queue_.InsertSession(session);
    return tick + GetRetryInterval(session);
  }
  const Tick check_tick = GetCheckTick(session);
  return check_tick > tick ? check_tick : tick + GetCheckInterval(session);
}

Time ReachabilityChecks::SendQueries(Time now, Tick tick,
                                     absl::FunctionRef<void(Session&)> send_query) {
  return queue_.TakeSessions(now, [&](Session& session) {
    if (!IsDue(tick, session)) return;
    // An outage since the last packet may lose the query too, and delays the expiry by itself.
    // A saturated worker loses answers even while the fast path translates the flow's packets.
    const bool may_have_lost_answer =
        lifetimes_.GetOutageExpiryTick(session) > lifetimes_.GetExpiryTick(session) ||
        lifetimes_.HasOutageSince(session.contact_tick);
    const bool is_counted = session.query_count == 0 || !may_have_lost_answer;
    session.contact_tick = tick;
    session.query_count = std::min<uint8_t>(session.query_count + is_counted, kMaxQueryCount);
    send_query(session);
  });
}

bool ReachabilityChecks::IsUnreachable(const Session& session) {
  return session.query_count == kMaxQueryCount;
}

Tick ReachabilityChecks::GetRetryInterval(const Session& session) const {
  return ToTickCount(lifetimes_.GetIdleTimeout(session)) / kRetriesPerTimeout + 1;
}

Tick ReachabilityChecks::GetCheckInterval(const Session& session) const {
  if (session.query_count != 0) return GetRetryInterval(session);
  return ToTickCount(lifetimes_.GetIdleTimeout(session)) / 4 + 1;
}

bool ReachabilityChecks::IsDue(Tick tick, const Session& session) const {
  if (session.query_count == 0) {
    return session.last_packet_tick > session.contact_tick + 2 * GetRetryInterval(session);
  }
  return tick >= GetCheckTick(session);
}

}  // namespace shardnat::nat
