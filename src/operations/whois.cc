#include "operations/whois.h"

#include <algorithm>
#include <array>
#include <thread>

#include "absl/strings/str_cat.h"
#include "base/status.h"
#include "flowlog/flow_log.h"
#include "operations/sessions.h"
#include "os/clock.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using Verdict = flowlog::Attribution::Verdict;

constexpr auto kMaxClockSkew = 2s;
constexpr Duration kSlowDiskTimeout = 5s;
constexpr Duration kBusyRetryInterval = 100ms;

json MakeAnswer(Endpoint public_endpoint, std::string_view result,
                const std::vector<std::string>& reasons = {}) {
  return MakeWhoisAnswer(ToString(public_endpoint), result, reasons);
}

// Returns the Unix epoch if `reply` has no time at `key`.
flowlog::WallTime ReadTime(const json& reply, const char* key) {
  const json text = reply.value(key, json());
  if (!text.is_string()) return {};
  return flowlog::ParseWallTime(text.get<std::string>()).value_or(flowlog::WallTimeRange()).first;
}

bool IsSameFlow(const json& binding, const json& reply) {
  return std::ranges::all_of(
      std::array{"tenant", "protocol", "inside_address", "inside_port"},
      [&](const char* key) { return reply.contains(key) && binding.at(key) == reply.at(key); });
}

// Whether `reply` describes the session of `binding`.
bool IsSameSession(const json& binding, const json& reply) {
  constexpr auto kMaxStartTimeError = 1s;
  return IsSameFlow(binding, reply) &&
         std::chrono::abs(ReadTime(binding, "start_time") - ReadTime(reply, "start_time")) <
             kMaxStartTimeError;
}

// A current replica knows the flow's latest session, and a committed end has its exact start.
bool IsBetterReply(const json& binding, const json& reply) {
  const auto get_rank = [](const json& entry) {
    return std::pair(entry.value("is_confirmed", false),
                     entry.value("end_reason", "unknown") != "unknown");
  };
  return IsSameFlow(binding, reply) && get_rank(reply) > get_rank(binding);
}

// A shard that gave up its replica before the end has no record of it.
//
// Releases up to 0.6.0 logged no end reason, and their replaced buddies also logged deletions that
// the owner then revoked, at any later time. The owner reported the session again instead. So such
// a deletion counts only if no log ends with a report, or if a second log confirms it.
json FindEndTime(const json& binding, const NodeReplies& replies) {
  std::optional<flowlog::WallTime> committed_time;
  std::vector<flowlog::WallTime> uncertain_times;
  flowlog::WallTime active_time;
  for (const auto& [shard, result] : replies) {
    if (!result.ok()) continue;
    const json* const reply = result->contains("nearby_end") ? &result->at("nearby_end") : &*result;
    if (!IsSameSession(binding, *reply)) continue;
    active_time = std::max(active_time, ReadTime(*reply, "active_time"));
    const flowlog::WallTime time = ReadTime(*reply, "end_time");
    if (time == flowlog::WallTime()) continue;
    if (reply->value("end_reason", "unknown") == "unknown") {
      uncertain_times.push_back(time);
    } else {
      committed_time = std::min(committed_time.value_or(time), time);
    }
  }
  if (committed_time) return flowlog::FormatWallTime(*committed_time);
  if (uncertain_times.empty()) return {};
  const flowlog::WallTime time = std::ranges::max(uncertain_times);
  const auto is_confirmation = [&](flowlog::WallTime other) {
    return time - other <= kMaxClockSkew;
  };
  const bool is_certain = active_time == flowlog::WallTime() ||
                          (time > active_time + kMaxClockSkew &&
                           std::ranges::count_if(uncertain_times, is_confirmation) > 1);
  return is_certain ? json(flowlog::FormatWallTime(time)) : json();
}

}  // namespace

absl::StatusOr<WhoisSubject> ParseWhoisSubject(std::string_view text) {
  if (text.find(':') == std::string_view::npos) return ParseIpv4Address(text);
  return ParseEndpoint(text);
}

absl::StatusOr<flowlog::WallTimeRange> ParsePastTime(const std::string& time) {
  ASSIGN_OR_RETURN(const flowlog::WallTimeRange period, flowlog::ParseWallTime(time));
  if (period.first > flowlog::ReadWallClock() + kMaxClockSkew) {
    return MakeInvalidArgument("the time {} is in the future",
                               flowlog::FormatWallTime(period.first));
  }
  return period;
}

json MakeWhoisAnswer(const std::string& subject, std::string_view result,
                     const std::vector<std::string>& reasons) {
  json answer = {{"public", subject}, {"result", result}, {"reasons", reasons}};
  for (const char* key : {"tenant", "vm", "protocol", "inside_address", "inside_port", "remote",
                          "start_time", "end_time"}) {
    answer[key] = nullptr;
  }
  return answer;
}

json MergeReplies(Endpoint public_endpoint, const NodeReplies& replies) {
  std::vector<std::string> reasons = {
      "no reachable shard has a complete log of this address for that time"};
  bool is_unbound = false;
  std::optional<json> binding;
  for (const auto& [shard, reply] : replies) {
    if (!reply.ok()) {
      reasons.push_back(absl::StrCat(shard, ": ", reply.status().message()));
      continue;
    }
    const auto result = reply->at("result").get<std::string>();
    if (result == GetName(Verdict::kBound)) {
      if (binding && binding->at("tenant") != reply->at("tenant")) {
        return MakeAnswer(public_endpoint, "unknown",
                          {absl::StrCat("the shards' logs name both tenant ",
                                        binding->at("tenant").dump(), " and tenant ",
                                        reply->at("tenant").dump(), "; check the shards' clocks")});
      }
      if (!binding || IsBetterReply(*binding, *reply)) {
        binding.emplace(MakeAnswer(public_endpoint, result)).update(*reply);
      }
    }
    is_unbound |= result == GetName(Verdict::kUnbound);
    if (result == GetName(Verdict::kIncomplete))
      reasons.push_back(shard + ": records were lost or deleted");
  }
  if (binding) {
    (*binding)["end_time"] = FindEndTime(*binding, replies);
    for (const char* key : {"active_time", "end_reason", "is_confirmed"}) binding->erase(key);
    return *binding;
  }
  return is_unbound ? MakeAnswer(public_endpoint, GetName(Verdict::kUnbound))
                    : MakeAnswer(public_endpoint, "unknown", reasons);
}

json FindCurrentBinding(OperatorClient& client, Endpoint public_endpoint) {
  json answer = MakeAnswer(public_endpoint, GetName(Verdict::kUnbound));
  const auto errors =
      ListSessions(client, {.public_endpoint = public_endpoint, .includes_ended = true},
                   [&](const json& session) {
                     for (const char* key : {"tenant", "vm", "protocol", "remote"})
                       answer[key] = session.at(key);
                     if (const auto inside = ParseEndpoint(session.at("inside").get<std::string>());
                         inside.ok()) {
                       answer.update({{"inside_address", ToString(inside->address)},
                                      {"inside_port", inside->port}});
                     }
                     answer["result"] = GetName(Verdict::kBound);
                     answer["start_time"] = flowlog::FormatWallTime(
                         flowlog::ReadWallClock() - session.at("age_s").get<int64_t>() * 1s);
                   });
  return errors.empty() ? answer : MakeAnswer(public_endpoint, "unknown", errors);
}

absl::StatusOr<json> FindPastBinding(OperatorClient& client, Endpoint public_endpoint,
                                     const std::string& time) {
  ASSIGN_OR_RETURN(const flowlog::WallTimeRange period, ParsePastTime(time));
  const std::vector<std::string> shards = client.ListNodes("shard-");
  const auto query_shards = [&](Duration timeout) {
    const json body = {{"public", ToString(public_endpoint)}, {"at", time}};
    return client.CallNodes(shards, {"/v1/whois", body, timeout});
  };
  // One definite reply suffices, so the first attempt does not wait for slow or silent shards.
  json answer = MergeReplies(public_endpoint, query_shards(kStatusTimeout));
  if (answer["result"] != "unknown") return answer;
  std::this_thread::sleep_until(period.last + flowlog::FlowLog::kMaxLogDelay);
  // A shard refuses a query while other queries occupy all its readers.
  const auto is_busy = [](const auto& reply) {
    return absl::IsResourceExhausted(reply.second.status());
  };
  const Time deadline = os::ReadClock() + kSlowDiskTimeout;
  while (true) {
    const NodeReplies replies = query_shards(kSlowDiskTimeout);
    answer = MergeReplies(public_endpoint, replies);
    if (answer["result"] != "unknown" || std::ranges::none_of(replies, is_busy) ||
        os::ReadClock() >= deadline) {
      return answer;
    }
    std::this_thread::sleep_for(kBusyRetryInterval);
  }
}

}  // namespace shardnat::operations
