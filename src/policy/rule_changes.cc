#include "policy/rule_changes.h"

#include "base/status.h"
#include "store/records.h"

namespace shardnat::policy {
namespace {

store::Transaction PlanWrite(store::RuleRecord rule, uint64_t read_time_ms) {
  rule.generation = std::max(rule.generation + 1, read_time_ms);
  store::Transaction transaction;
  store::AddCompareAndSwap(transaction, rule, rule.revision);
  return transaction;
}

}  // namespace

const store::RuleRecord* FindRuleWithMatch(const RuleTable& rules, const store::RuleMatch& match) {
  const store::RuleRecord* found = nullptr;
  for (const auto& [id, rule] : rules) {
    if (rule.match == match && (found == nullptr || found->is_removed)) found = &rule;
  }
  return found;
}

absl::StatusOr<store::Transaction> PlanRuleAddition(const RuleTable& rules,
                                                    const store::RuleMatch& match, bool is_denied,
                                                    uint64_t read_time_ms) {
  if (match.protocol == packet::Protocol::kIcmp && match.port != 0) {
    return absl::InvalidArgumentError("icmp has no port");
  }
  if (const store::RuleRecord* existing = FindRuleWithMatch(rules, match)) {
    if (existing->is_removed) {
      return PlanWrite(
          {existing->id, existing->generation, match, is_denied, false, existing->revision},
          read_time_ms);
    }
    if (existing->is_denied == is_denied) return store::Transaction();
    return MakeError(absl::StatusCode::kAlreadyExists, "rule {} says {}; remove it first",
                     ToNumber(existing->id), DescribeRule(*existing));
  }
  // Concurrent additions choose the same id, so only one of them applies.
  const uint32_t last_id = rules.size() == 0 ? 0 : ToNumber(std::prev(rules.end())->first);
  if (last_id >= kMaxRuleCount) {
    return MakeFailedPrecondition("the cluster has had {} different rules, which is the limit",
                                  kMaxRuleCount);
  }
  return PlanWrite({store::RuleId{last_id + 1}, 0, match, is_denied}, read_time_ms);
}

store::Transaction PlanRuleRemoval(const RuleTable& rules, store::RuleId id,
                                   uint64_t read_time_ms) {
  const store::RuleRecord* existing = rules.Find(id);
  if (existing == nullptr || existing->is_removed) return {};
  store::RuleRecord removed = *existing;
  removed.is_removed = true;
  return PlanWrite(removed, read_time_ms);
}

}  // namespace shardnat::policy
