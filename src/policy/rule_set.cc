#include "policy/rule_set.h"

#include <fmt/format.h>

namespace shardnat::policy {

std::string DescribeRule(const store::RuleRecord& rule) {
  const store::RuleMatch& match = rule.match;
  return fmt::format(
      "{} {}{}{} {}", rule.is_denied ? "deny" : "allow", GetName(match.protocol),
      match.remote.length == 0 ? "" : " to " + ToString(match.remote),
      match.port == 0 ? "" : fmt::format(" port {}", match.port),
      match.tenant ? fmt::format("for tenant {}", ToNumber(*match.tenant)) : "by default");
}

void RuleSet::SetTable(const RuleTable& table) {
  if (table.SharesStorageWith(table_)) return;
  const auto get_shape = [](const store::RuleMatch& match) {
    return Shape{match.tenant.has_value(), match.remote.length, match.port != 0};
  };
  table.VisitChangesSince(table_,
                          [&](const store::RuleRecord* old_rule, const store::RuleRecord* rule) {
                            if (old_rule != nullptr && !old_rule->is_removed) {
                              auto entry = ids_.lower_bound(old_rule->match);
                              while (entry->second != old_rule->id) ++entry;
                              ids_.erase(entry);
                              if (--rule_counts_[get_shape(old_rule->match)] == 0)
                                rule_counts_.erase(get_shape(old_rule->match));
                            }
                            if (rule != nullptr && !rule->is_removed) {
                              ids_.emplace(rule->match, rule->id);
                              ++rule_counts_[get_shape(rule->match)];
                            }
                          });
  table_ = table;
}

const store::RuleRecord* RuleSet::FindRule(const packet::FlowKey& flow) const {
  for (const auto& [shape, rule_count] : rule_counts_) {
    if (shape.has_port && flow.remote.port == 0) continue;
    const auto mask = static_cast<uint32_t>(uint64_t{UINT32_MAX} << (32 - shape.prefix_length));
    const store::RuleMatch match = {
        shape.has_tenant ? std::optional(flow.tenant) : std::nullopt,
        flow.protocol,
        {{flow.remote.address.value & mask}, static_cast<uint8_t>(shape.prefix_length)},
        shape.has_port ? flow.remote.port : uint16_t{0}};
    const store::RuleRecord* found = nullptr;
    for (auto entry = ids_.lower_bound(match); entry != ids_.end() && entry->first == match;
         ++entry) {
      if (found == nullptr || !found->is_denied) found = table_.Find(entry->second);
    }
    if (found != nullptr) return found;
  }
  return nullptr;
}

}  // namespace shardnat::policy
