#pragma once

#include "policy/rule_set.h"

namespace shardnat::policy {

// The greatest id. It bounds what the rules take in etcd and in every worker.
inline constexpr size_t kMaxRuleCount = 65'536;

// Returns the rule with `match`, or null. One that is in force precedes a removed one.
const store::RuleRecord* FindRuleWithMatch(const RuleTable& rules, const store::RuleMatch& match);

// Both return an empty transaction if nothing must change. An addition fails with kAlreadyExists
// if a rule with that match has the other action. See store::ClusterState for `read_time_ms`.
absl::StatusOr<store::Transaction> PlanRuleAddition(const RuleTable& rules,
                                                    const store::RuleMatch& match, bool is_denied,
                                                    uint64_t read_time_ms = 0);
store::Transaction PlanRuleRemoval(const RuleTable& rules, store::RuleId id,
                                   uint64_t read_time_ms = 0);

}  // namespace shardnat::policy
