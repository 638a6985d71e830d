#pragma once

// Changes the rules that allow or deny new flows.

#include <string>
#include <vector>

#include "operations/operator_client.h"
#include "policy/rule_set.h"

namespace shardnat::operations {

// "allow" or "deny". The result is RuleRecord::is_denied.
absl::StatusOr<bool> ParseRuleAction(std::string_view text);
// ADDRESS/LENGTH, or one address.
absl::StatusOr<Ipv4Prefix> ParseRulePrefix(std::string_view text);

nlohmann::json ToJson(const store::RuleRecord& rule);

// Those that are in force, in the order of their ids.
absl::StatusOr<std::vector<store::RuleRecord>> ListRules(OperatorClient& client);

struct RuleChange {
  store::RuleRecord rule;
  bool has_changed = false;                 // False for a repetition.
  std::vector<std::string> pending_shards;  // Those that may not apply the change yet.
};

// Both wait briefly for the shards, and can be repeated. RemoveRule() fails with kNotFound only for
// an id that never existed.
absl::StatusOr<RuleChange> AddRule(OperatorClient& client, const store::RuleMatch& match,
                                   bool is_denied);
absl::StatusOr<RuleChange> RemoveRule(OperatorClient& client, store::RuleId id);

}  // namespace shardnat::operations
