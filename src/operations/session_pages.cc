#include "operations/session_pages.h"

#include <map>

#include "absl/strings/str_split.h"
#include "base/number.h"
#include "base/status.h"
#include "operations/sessions.h"
#include "os/clock.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

constexpr Duration kMaxPageDuration = 1s;

// Makes one request to the owner, and appends to `page` up to `limit` sessions in total. Returns
// the cursor after them, or nullopt at the end of the slice.
absl::StatusOr<std::optional<SessionCursor>> AppendSessions(OperatorClient& client,
                                                            const store::SliceRecord& slice,
                                                            const slice::SessionFilter& filter,
                                                            const SessionCursor& cursor,
                                                            size_t limit, SessionListPage& page) {
  admin::Request request{"/v1/sessions", MakeSessionQuery(filter)};
  request.body.update({{"slice", slice.id},
                       {"cursor", cursor.range_start},
                       {"min_count", limit - page.sessions.size()},
                       {"with_cursors", true}});
  ASSIGN_OR_RETURN(nlohmann::json reply, client.CallNode(ToString(slice.owner.shard), request));
  const uint32_t process_id = reply.value("process_id", uint32_t{0});
  const bool is_at_start = cursor.range_start == 0 && cursor.last_endpoint == Endpoint{};
  if (process_id != cursor.process_id && !is_at_start) return SessionCursor{slice.id, slice.epoch};
  std::map<SessionCursor, nlohmann::json> sessions;
  for (nlohmann::json& session : reply.at("sessions")) {
    ASSIGN_OR_RETURN(const Endpoint endpoint,
                     ParseEndpoint(session.at("public").get<std::string>()));
    const SessionCursor position{slice.id, slice.epoch, session.at("cursor"), endpoint, process_id};
    if (position > cursor) sessions[position] = std::move(session);
  }
  SessionCursor last_position = cursor;
  for (auto& [position, session] : sessions) {
    if (page.sessions.size() == limit) return last_position;
    page.sessions.push_back(std::move(session));
    last_position = position;
  }
  if (reply.at("next_cursor").is_null()) return std::nullopt;
  return SessionCursor{slice.id, slice.epoch, reply.at("next_cursor"), {}, process_id};
}

}  // namespace

std::string ToString(const SessionCursor& cursor) {
  return fmt::format("{}-{}-{}-{}-{}{}", ToNumber(cursor.slice), cursor.epoch, cursor.range_start,
                     cursor.last_endpoint.address.value, cursor.last_endpoint.port,
                     cursor.process_id == 0 ? "" : fmt::format("-{}", cursor.process_id));
}

absl::StatusOr<SessionCursor> ParseSessionCursor(std::string_view text) {
  constexpr size_t kPartCount = 6;
  std::vector<uint32_t> parts;
  for (const absl::string_view part :
       absl::StrSplit(absl::string_view(text.data(), text.size()), '-')) {
    parts.push_back(ParseNumber<uint32_t>({part.data(), part.size()}).value_or(0));
  }
  parts.resize(kPartCount);
  const SessionCursor cursor{static_cast<SliceId>(parts[0]),
                             parts[1],
                             parts[2],
                             {{parts[3]}, static_cast<uint16_t>(parts[4])},
                             parts[5]};
  if (ToString(cursor) == text) return cursor;
  return MakeInvalidArgument("'{:.64}' is not a cursor", text);
}

absl::StatusOr<SessionListPage> FetchSessionPage(OperatorClient& client,
                                                 const store::ClusterState& state,
                                                 const slice::SessionFilter& filter,
                                                 SessionCursor cursor, size_t limit) {
  const Time deadline = os::ReadClock() + kMaxPageDuration;
  SessionListPage page;
  for (auto entry = state.slices.FindLowerBound(cursor.slice); entry != state.slices.end();
       ++entry) {
    const store::SliceRecord& slice = entry->second;
    if (slice.removed || IsUnstartedGroup(state, slice)) continue;
    if (filter.public_endpoint &&
        FindSliceOfAddress(state, filter.public_endpoint->address) != &slice) {
      continue;
    }
    const bool continues_slice = slice.id == cursor.slice && slice.epoch == cursor.epoch;
    page.next_cursor = continues_slice ? cursor : SessionCursor{slice.id, slice.epoch};
    while (page.next_cursor) {
      if (page.sessions.size() == limit || os::ReadClock() > deadline) return page;
      ASSIGN_OR_RETURN(page.next_cursor,
                       AppendSessions(client, slice, filter, *page.next_cursor, limit, page));
    }
  }
  return page;
}

}  // namespace shardnat::operations
