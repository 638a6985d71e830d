#include "admin/handlers/handlers.h"
#include "admin/handlers/slice_reader.h"
#include "base/random.h"
#include "base/status.h"
#include "os/clock.h"
#include "os/polling.h"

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
  if (body.contains("port")) filter.remote_port = body.at("port").get<uint16_t>();
  if (body.contains("public")) {
    RETURN_IF_ERROR(ParseField(body.at("public"), ParseEndpoint, filter.public_endpoint));
  }
  filter.includes_ended = body.value("includes_ended", false);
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
  static const auto kProcessId = static_cast<uint32_t>(Random::CreateFromEntropy()() | 1);
  return json{{"sessions", std::move(sessions)},
              {"next_cursor", cursor ? json(*cursor) : json()},
              {"process_id", kProcessId}};
}

// Fails with kUnavailable unless this shard owns the slice in the request's epoch.
absl::Status ChangeOwnedSlice(server::ShardServer& node, const json& body,
                              const std::function<void(slice::Slice&, Time now)>& change) {
  const SliceId id = body.at("slice");
  const Epoch epoch = body.at("epoch");
  bool is_owned = false;
  RETURN_IF_ERROR(node.RunOnWorker(
      GetWorkerIndex(id, node.GetWorkerCount()), [&](shard::ShardWorker& worker, Time now) {
        const auto found = worker.GetSlices().find(id);
        is_owned = found != worker.GetSlices().end() &&
                   found->second->replica().GetRole() == replication::Role::kOwner &&
                   found->second->replica().GetRecord().epoch == epoch;
        if (is_owned) change(found->second->slice(), now);
      }));
  if (is_owned) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "this shard does not own slice {} in epoch {}",
                   ToNumber(id), epoch);
}

// Works for about a second. Each step waits for its commit, which paces the log.
absl::StatusOr<json> DeleteSessions(server::ShardServer& node, const json& body) {
  constexpr Duration kRequestDuration = 1s;
  ASSIGN_OR_RETURN(const slice::SessionFilter filter, ParseFilter(body));
  if (!filter.tenant || filter.public_endpoint)
    return absl::InvalidArgumentError("expected tenant, and no public");
  const nat::SessionId first_cursor = body.at("cursor");
  slice::DeletionStep step = {.next_cursor = first_cursor};
  uint64_t deleted_count = 0;
  uint64_t unconfirmed_count = 0;
  for (const Time deadline = os::ReadClock() + kRequestDuration;
       step.next_cursor && os::ReadClock() < deadline;) {
    RETURN_IF_ERROR(ChangeOwnedSlice(node, body, [&](slice::Slice& slice, Time now) {
      step = slice.DeleteSessions(now, filter, *step.next_cursor);
    }));
    unconfirmed_count += step.unconfirmed_count;
    if (step.log_index == 0) continue;
    const absl::Status status = os::RetryWhileUnavailable(kRequestDuration, 1ms, [&] {
      bool is_committed = false;
      RETURN_IF_ERROR(ChangeOwnedSlice(node, body, [&](const slice::Slice& slice, Time) {
        is_committed = slice.GetCommitIndex() >= step.log_index;
      }));
      return is_committed ? absl::OkStatus()
                          : absl::UnavailableError("no buddy has acknowledged the deletion");
    });
    if (!status.ok()) return absl::UnavailableError(status.message());
    deleted_count += step.deleted_count;
  }
  if (step.next_cursor == first_cursor) return absl::UnavailableError("the slice's log is blocked");
  return json{{"deleted_count", deleted_count},
              {"unconfirmed_count", unconfirmed_count},
              {"next_cursor", step.next_cursor ? json(*step.next_cursor) : json()}};
}

// The generation of the rule that every worker has applied; 0 for none.
absl::StatusOr<json> GetRuleGeneration(server::ShardServer& node, store::RuleId id) {
  uint64_t generation = UINT64_MAX;
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(node.RunOnWorker(index, [&](shard::ShardWorker& worker, Time) {
      const store::RuleRecord* rule = worker.GetClusterState()->rules.Find(id);
      generation = std::min(generation, rule == nullptr ? 0 : rule->generation);
    }));
  }
  RETURN_IF_ERROR(node.SaveAppliedRecords());
  return json{{"generation", generation}};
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
  json rule;
  RETURN_IF_ERROR(node.RunOnWorker(0, [&](shard::ShardWorker& worker, Time) {
    map = worker.GetMap();
    if (const store::RuleRecord* found = worker.GetRules().FindRule(flow)) {
      rule = {{"id", found->id},
              {"is_denied", found->is_denied},
              {"description", policy::DescribeRule(*found)}};
    }
  }));
  if (!map) return absl::UnavailableError("the shard has no placement map");
  json reply = DescribePlacement(*map, flow);
  reply["rule"] = rule;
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
                               {"needs_grant", trace.needs_grant},
                               {"is_exclusive", trace.is_exclusive}});
  }
  return reply;
}

}  // namespace

void AddSessionHandlers(Server& server, server::ShardServer& node) {
  server.AddCallHandler("/v1/sessions",
                        [&node](const json& body) { return ListSessions(node, body); });
  server.AddCallHandler("/v1/sessions/delete",
                        [&node](const json& body) { return DeleteSessions(node, body); });
  server.AddCallHandler("/v1/policy/generation", [&node](const json& body) {
    return GetRuleGeneration(node, body.at("id"));
  });
  server.AddCallHandler("/v1/trace", [&node](const json& body) { return TraceFlow(node, body); });
}

}  // namespace shardnat::admin
