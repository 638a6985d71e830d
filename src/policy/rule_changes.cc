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

// Returns the record that the next new rule replaces, which has revision 0 for an unused id. Once
// all ids are used, it is the rule that was removed first, so only a write to it changes the
// result.
std::optional<store::RuleRecord> FindFreeRecord(const RuleTable& rules) {
  const uint32_t last_id = rules.size() == 0 ? 0 : ToNumber(std::prev(rules.end())->first);
  if (last_id < kMaxRuleCount) return store::RuleRecord{store::RuleId{last_id + 1}};
  std::optional<store::RuleRecord> oldest;
  for (const auto& [id, rule] : rules) {
    if (rule.is_removed && (!oldest || rule.revision < oldest->revision)) oldest = rule;
  }
  return oldest;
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
  const store::RuleRecord* existing = FindRuleWithMatch(rules, match);
  if (existing != nullptr && !existing->is_removed) {
    if (existing->is_denied == is_denied) return store::Transaction();
    return MakeError(absl::StatusCode::kAlreadyExists, "rule {} says {}; remove it first",
                     ToNumber(existing->id), DescribeRule(*existing));
  }
  const std::optional<store::RuleRecord> free_record = FindFreeRecord(rules);
  if (!free_record) {
    return MakeFailedPrecondition("the cluster has {} rules, which is the limit; remove one first",
                                  rules.size());
  }
  store::RuleRecord rule = *free_record;
  rule.match = match;
  rule.is_denied = is_denied;
  // Of concurrent additions with this match or a free id, only one applies.
  std::vector<store::Transaction::Condition> conditions = {{GetRuleKey(rule.id), rule.revision}};
  for (const auto& [id, removed] : rules) {
    if (removed.match != match) continue;
    conditions.push_back({GetRuleKey(id), removed.revision});
    // A repeated removal of the other action's rule must not remove this one.
    if (removed.is_denied == is_denied) rule = removed;
  }
  rule.is_removed = false;
  store::Transaction transaction = PlanWrite(rule, read_time_ms);
  transaction.conditions = std::move(conditions);
  return transaction;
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
