// /v1/policies: the rules that allow or deny new flows.

#include "api/backend.h"
#include "api/paging.h"
#include "operations/policy.h"

namespace shardnat::api {
namespace {

absl::StatusOr<Reply> HandleListRules(const Call& call) {
  const auto tenant = call.Find<TenantId>("tenant");
  std::vector<store::RuleId> ids;
  for (const auto& [id, rule] : call.state.rules) {
    if (!rule.is_removed && (!tenant || rule.match.tenant.value_or(*tenant) == *tenant))
      ids.push_back(id);
  }
  return MakePage(call, "rules", std::move(ids),
                  [&](store::RuleId id) { return operations::ToJson(*call.state.rules.Find(id)); });
}

nlohmann::json DescribeRuleChange(const operations::RuleChange& change) {
  nlohmann::json result = operations::ToJson(change.rule);
  result["pending_shards"] = change.pending_shards;
  return result;
}

absl::StatusOr<Reply> HandleAddRule(const Call& call) {
  store::RuleMatch match = {.tenant = call.Find<TenantId>("tenant"),
                            .port = call.Find<uint16_t>("port").value_or(0)};
  bool is_denied = false;
  RETURN_IF_ERROR(call.Parse("action", operations::ParseRuleAction, is_denied));
  RETURN_IF_ERROR(call.Parse("protocol", packet::ParseProtocol, match.protocol));
  RETURN_IF_ERROR(call.Parse("remote", operations::ParseRulePrefix, match.remote));
  ASSIGN_OR_RETURN(const operations::RuleChange change,
                   AddRule(call.backend.GetClient(), match, is_denied));
  return Reply{DescribeRuleChange(change), change.has_changed};
}

absl::StatusOr<Reply> HandleDeleteRule(const Call& call) {
  ASSIGN_OR_RETURN(
      const operations::RuleChange change,
      RemoveRule(call.backend.GetClient(), call.arguments.at("id").get<store::RuleId>()));
  return Reply{DescribeRuleChange(change)};
}

std::vector<Field> ListRuleFields(std::vector<Field> fields) {
  constexpr Presence kOptional = Presence::kOptional;
  fields.insert(
      fields.end(),
      {MakeTenantField("tenant", "Null in a default rule, which applies to every tenant.",
                       kOptional),
       {"action", Type::kString, "allow or deny."},
       {"protocol", Type::kString, "tcp, udp or icmp."},
       {"port", Type::kInteger, "The remote port. Null for any.", kOptional, 1, UINT16_MAX},
       {"remote", Type::kString, "The remote ADDRESS/LENGTH. By default any.", kOptional}});
  return fields;
}

}  // namespace

std::vector<Route> ListPolicyRoutes() {
  const Field id = {"id", Type::kInteger, "The rule's number.", Presence::kRequired, 0, UINT32_MAX};
  static const Schema kNewRule = {"NewRule", ListRuleFields({})};
  static const Schema kRule = {"Rule", ListRuleFields({id})};
  static const Schema kChange = {
      "RuleChange", ListRuleFields({id,
                                    {"pending_shards", Type::kStrings,
                                     "The shards that may not apply the change yet."}})};
  static const Schema kPage = MakePageSchema("rules", kRule);
  return {
      {.method = "GET",
       .path = "/v1/policies",
       .name = "listRules",
       .summary = "List the rules; with a tenant, its own and the default rules",
       .scope = "policies:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters({MakeTenantFilter()}),
       .response = &kPage,
       .handle = HandleListRules},
      {.method = "POST",
       .path = "/v1/policies",
       .name = "addRule",
       .summary = "Add a rule for new flows, or return the equal one that exists",
       .scope = "policies:write",
       .may_create = true,
       .body = &kNewRule,
       .response = &kChange,
       .handle = HandleAddRule},
      {.method = "DELETE",
       .path = "/v1/policies/{id}",
       .name = "deleteRule",
       .summary = "Remove a rule, unless that has been done",
       .scope = "policies:write",
       .parameters = {id},
       .response = &kChange,
       .handle = HandleDeleteRule},
  };
}

}  // namespace shardnat::api
