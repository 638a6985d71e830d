#include "operations/policy.h"

#include "base/status.h"
#include "operations/shard_confirmation.h"
#include "policy/rule_changes.h"
#include "store/keys.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;

absl::StatusOr<store::ClusterStatePointer> ChangeRules(OperatorClient& client,
                                                       const std::string& key,
                                                       const etcd::Client::Planner& planner,
                                                       bool& has_changed) {
  return client.ApplyCheckedChange(
      [&](const store::ClusterState& state) {
        absl::StatusOr<store::Transaction> transaction = planner(state);
        has_changed = transaction.ok() && !transaction->writes.empty();
        return transaction;
      },
      {key});
}

RuleChange ConfirmRule(OperatorClient& client, const store::RuleRecord& rule, bool has_changed) {
  return {rule, has_changed,
          WaitForGeneration(client, "/v1/policy/generation", {{"id", rule.id}}, rule.generation)};
}

}  // namespace

absl::StatusOr<bool> ParseRuleAction(std::string_view text) {
  if (text == "allow" || text == "deny") return text == "deny";
  return MakeInvalidArgument(R"("{:.64}" is neither "allow" nor "deny")", text);
}

absl::StatusOr<Ipv4Prefix> ParseRulePrefix(std::string_view text) {
  if (text.find('/') != std::string_view::npos) return ParseIpv4Prefix(text);
  ASSIGN_OR_RETURN(const Ipv4Address address, ParseIpv4Address(text));
  return Ipv4Prefix{address};
}

json ToJson(const store::RuleRecord& rule) {
  const store::RuleMatch& match = rule.match;
  return {{"id", rule.id},
          {"tenant", match.tenant ? json(*match.tenant) : json()},
          {"action", rule.is_denied ? "deny" : "allow"},
          {"protocol", GetName(match.protocol)},
          {"port", match.port == 0 ? json() : json(match.port)},
          {"remote", ToString(match.remote)}};
}

absl::StatusOr<std::vector<store::RuleRecord>> ListRules(OperatorClient& client) {
  ASSIGN_OR_RETURN(
      const store::ClusterStatePointer state,
      client.ApplyCheckedChange([](const store::ClusterState&) { return store::Transaction(); },
                                {std::string(store::kRuleKeyPrefix)}));
  std::vector<store::RuleRecord> rules;
  for (const auto& [id, rule] : state->rules) {
    if (!rule.is_removed) rules.push_back(rule);
  }
  return rules;
}

absl::StatusOr<RuleChange> AddRule(OperatorClient& client, const store::RuleMatch& match,
                                   bool is_denied) {
  const auto plan = [&](const store::ClusterState& state) {
    return policy::PlanRuleAddition(state.rules, match, is_denied, state.read_time_ms);
  };
  bool has_changed = false;
  ASSIGN_OR_RETURN(const auto state,
                   ChangeRules(client, std::string(store::kRuleKeyPrefix), plan, has_changed));
  return ConfirmRule(client, *policy::FindRuleWithMatch(state->rules, match), has_changed);
}

absl::StatusOr<RuleChange> RemoveRule(OperatorClient& client, store::RuleId id) {
  const auto plan = [&](const store::ClusterState& state) {
    return policy::PlanRuleRemoval(state.rules, id, state.read_time_ms);
  };
  bool has_changed = false;
  ASSIGN_OR_RETURN(const auto state, ChangeRules(client, store::GetRuleKey(id), plan, has_changed));
  if (const store::RuleRecord* rule = state->rules.Find(id))
    return ConfirmRule(client, *rule, has_changed);
  return MakeError(absl::StatusCode::kNotFound, "there is no rule {}", ToNumber(id));
}

}  // namespace shardnat::operations
