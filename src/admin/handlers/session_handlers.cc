#include "admin/handlers/handlers.h"
#include "admin/handlers/slice_reader.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

// A reply is sent once it has this many sessions.
constexpr size_t kMinSessionsPerReply = 2000;

template <typename Target, typename Value>
absl::Status ParseField(const json& field, absl::StatusOr<Value> (*parse)(std::string_view),
                        Target& target) {
  ASSIGN_OR_RETURN(target, parse(field.get<std::string>()));
  return absl::OkStatus();
}

absl::StatusOr<slice::SessionFilter> ParseFilter(const json& body) {
  slice::SessionFilter filter;
  if (body.contains("tenant")) filter.tenant = body.at("tenant").get<TenantId>();
  if (body.contains("vm")) {
    RETURN_IF_ERROR(ParseField(body.at("vm"), ParseIpv4Address, filter.inside_address));
  }
  if (body.contains("remote")) {
    RETURN_IF_ERROR(ParseField(body.at("remote"), ParseIpv4Address, filter.remote_address));
  }
  if (body.contains("public")) {
    RETURN_IF_ERROR(ParseField(body.at("public"), ParseEndpoint, filter.public_endpoint));
  }
  return filter;
}

json ToJson(const slice::SessionInfo& session) {
  return {{"tenant", session.flow.tenant},
          {"vm", session.vm},
          {"protocol", GetName(session.flow.protocol)},
          {"inside", ToString(session.flow.inside)},
          {"remote", ToString(session.flow.remote)},
          {"public", ToString(session.public_endpoint)},
          {"state", session.state},
          {"age_s", session.age / 1s},
          {"idle_s", session.idle_duration / 1s},
          {"idle_timeout_s", ToSeconds(session.idle_timeout)}};
}

absl::StatusOr<json> ListSessions(server::ShardServer& node, const json& body) {
  ASSIGN_OR_RETURN(const slice::SessionFilter filter, ParseFilter(body));
  std::optional<nat::SessionId> cursor = body.value("cursor", nat::SessionId{0});
  const size_t min_count = std::min(body.value("min_count", SIZE_MAX), kMinSessionsPerReply);
  json sessions = json::array();
  while (cursor && sessions.size() < min_count) {
    ASSIGN_OR_RETURN(const auto page, ReadSessions(node, body.at("slice"), filter, *cursor));
    for (const slice::SessionInfo& session : page.sessions) {
      sessions.push_back(ToJson(session));
      // A request with that cursor lists the session again.
      if (body.value("with_cursors", false)) sessions.back()["cursor"] = *cursor;
    }
    cursor = page.next_cursor;
  }
  return json{{"sessions", std::move(sessions)}, {"next_cursor", cursor ? json(*cursor) : json()}};
}

json DescribePlacement(const placement::PlacementMap& map, const packet::FlowKey& flow) {
  const placement::Bucket bucket =
      map.GetBucket(flow.tenant, flow.inside.address, flow.remote.address);
  return {{"map_version", map.version()},
          {"bucket", bucket},
          {"home", map.GetHome(bucket)},
          {"previous_holders", map.GetPreviousHolders(bucket)}};
}

absl::StatusOr<json> TraceFlow(server::ShardServer& node, const json& body) {
  packet::FlowKey flow{.tenant = body.at("tenant")};
  RETURN_IF_ERROR(ParseField(body.at("protocol"), packet::ParseProtocol, flow.protocol));
  RETURN_IF_ERROR(ParseField(body.at("inside"), ParseEndpoint, flow.inside));
  RETURN_IF_ERROR(ParseField(body.at("remote"), ParseEndpoint, flow.remote));

  placement::MapPointer map;
  RETURN_IF_ERROR(
      node.RunOnWorker(0, [&](shard::ShardWorker& worker, Time) { map = worker.GetMap(); }));
  if (!map) return absl::UnavailableError("the shard has no placement map");
  json reply = DescribePlacement(*map, flow);
  reply["slices"] = json::array();
  ASSIGN_OR_RETURN(const std::vector<SliceId> ids, ListOwnedSlices(node));
  for (const SliceId id : ids) {
    slice::FlowTrace trace;
    RETURN_IF_ERROR(ReadOwnedSlice(node, id, [&](const slice::Slice& slice, Time now) {
      trace = slice.TraceFlow(now, flow);
    }));
    reply["slices"].push_back({{"id", id},
                               {"session", trace.session ? ToJson(*trace.session) : json()},
                               {"refusal", trace.refusal ? json(GetName(*trace.refusal)) : json()},
                               {"explanation", trace.explanation},
                               {"needs_grant", trace.needs_grant}});
  }
  return reply;
}

}  // namespace

void AddSessionHandlers(Server& server, server::ShardServer& node) {
  server.AddCallHandler("/v1/sessions",
                        [&node](const json& body) { return ListSessions(node, body); });
  server.AddCallHandler("/v1/trace", [&node](const json& body) { return TraceFlow(node, body); });
}

}  // namespace shardnat::admin
