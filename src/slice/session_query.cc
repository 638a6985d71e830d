#include "slice/session_query.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

constexpr nat::SessionId kSessionIdsPerPage = 2048;
constexpr uint32_t kMaxDeletionsPerStep = 256;

bool IsMatch(const SessionFilter& filter, const nat::Session* session) {
  return session != nullptr && filter.tenant.value_or(session->tenant) == session->tenant &&
         filter.inside_address.value_or(session->inside_address) == session->inside_address &&
         filter.remote_address.value_or(session->remote_address) == session->remote_address &&
         filter.remote_port.value_or(session->remote_port) == session->remote_port;
}

// The table learns of the fast path's packets only when the session's timer fires.
Duration GetIdleDuration(Time now, const nat::SessionTable& table, const nat::Session& session) {
  const Duration duration = table.lifetimes().GetIdleDuration(now, session);
  const std::optional<Time> time = nat::ReadLastPacketTime(now, session);
  return time ? std::clamp(now - *time, Duration{}, duration) : duration;
}

}  // namespace

SessionInfo DescribeSession(Time now, const nat::SessionTable& table, const nat::Session& session) {
  return {.flow = session.GetFlow(),
          .vm = session.vm,
          .public_endpoint = session.GetPublicEndpoint(),
          .state = nat::GetStateName(session),
          .age = table.lifetimes().GetFlowAge(now, session),
          .idle_duration = GetIdleDuration(now, table, session),
          .idle_timeout = table.lifetimes().GetIdleTimeout(session)};
}

SessionPage ReadSessionPage(Time now, const nat::SessionTable& table, const SessionFilter& filter,
                            nat::SessionId cursor) {
  SessionPage page;
  const auto add_if_match = [&](const nat::Session* session) {
    if (IsMatch(filter, session) && (filter.includes_ended || !session->has_ended)) {
      page.sessions.push_back(DescribeSession(now, table, *session));
    }
  };
  if (filter.public_endpoint) {
    add_if_match(table.FindByPublicEndpoint(*filter.public_endpoint));
    return page;
  }
  if (cursor >= table.GetIdLimit()) return page;
  const nat::SessionId end = std::min(cursor + kSessionIdsPerPage, table.GetIdLimit());
  for (nat::SessionId id = cursor; id < end; ++id) add_if_match(table.GetSession(id));
  if (end < table.GetIdLimit()) page.next_cursor = end;
  return page;
}

DeletionStep DeleteSessionPage(Time now, nat::SessionReplica& replica, replication::Log& log,
                               const SessionFilter& filter, nat::SessionId cursor) {
  nat::SessionTable& table = replica.table();
  const nat::SessionId end =
      std::min(std::min(cursor, nat::kSessionIdLimit) + kSessionIdsPerPage, table.GetIdLimit());
  DeletionStep step;
  if (end < table.GetIdLimit()) step.next_cursor = end;
  for (nat::SessionId id = cursor; id < end; ++id) {
    nat::Session* session = table.GetSession(id);
    if (!IsMatch(filter, session) || session->status == nat::SessionStatus::kDeleting) continue;
    if (!session->has_ended) {
      if (session->status != nat::SessionStatus::kLive || !log.CanAdmit() ||
          step.deleted_count == kMaxDeletionsPerStep) {
        step.next_cursor = id;
        break;
      }
      replica.logger().EndSession(now, *session, nat::EndReason::kDeleted);
      ++step.deleted_count;
    }
    step.unconfirmed_count +=
        table.lifetimes().IsHeldByStaleLease(table.clock().ToTick(now), *session);
  }
  // The last barrier also proves that no later owner has the sessions.
  if (step.deleted_count > 0 || step.next_cursor != end) step.log_index = log.AppendBarrier();
  return step;
}

}  // namespace shardnat::slice
