#include "slice/session_query.h"

#include <algorithm>

namespace shardnat::slice {
namespace {

constexpr nat::SessionId kSessionIdsPerPage = 2048;

bool IsMatch(const SessionFilter& filter, const nat::Session* session) {
  return session != nullptr && filter.tenant.value_or(session->tenant) == session->tenant &&
         filter.inside_address.value_or(session->inside_address) == session->inside_address &&
         filter.remote_address.value_or(session->remote_address) == session->remote_address;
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
          .age = table.lifetimes().GetAge(now, session),
          .idle_duration = GetIdleDuration(now, table, session),
          .idle_timeout = table.lifetimes().GetIdleTimeout(session)};
}

SessionPage ReadSessionPage(Time now, const nat::SessionTable& table, const SessionFilter& filter,
                            nat::SessionId cursor) {
  SessionPage page;
  const auto add_if_match = [&](const nat::Session* session) {
    if (IsMatch(filter, session)) page.sessions.push_back(DescribeSession(now, table, *session));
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

}  // namespace shardnat::slice
