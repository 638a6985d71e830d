#pragma once

#include <map>
#include <string>

#include "absl/container/btree_map.h"
#include "packet/flow_key.h"
#include "store/policy_records.h"
#include "store/record_table.h"

namespace shardnat::policy {

using RuleTable = store::RecordTable<store::RuleRecord>;

// Such as "deny tcp to 192.0.2.0/24 port 25 for tenant 7".
std::string DescribeRule(const store::RuleRecord& rule);

// Finds the rule that decides a new flow. It is the most specific one that matches, so the order in
// which rules were added means nothing: a tenant's rule precedes a default rule, then a longer
// prefix a shorter one, and then a rule with a port one without.
class RuleSet {
 public:
  // Takes time only for the records that have changed.
  void SetTable(const RuleTable& table);

  size_t GetRuleCount() const { return ids_.size(); }
  // Returns null if no rule matches, and the flow is then allowed. Valid until SetTable().
  const store::RuleRecord* FindRule(const packet::FlowKey& flow) const;
  bool IsDenied(const packet::FlowKey& flow) const {
    const store::RuleRecord* rule = ids_.empty() ? nullptr : FindRule(flow);
    return rule != nullptr && rule->is_denied;
  }

 private:
  // Which fields a rule has. The greatest is the most specific.
  struct Shape {
    bool has_tenant = false;
    int prefix_length = 0;
    bool has_port = false;

    auto operator<=>(const Shape&) const = default;
  };

  RuleTable table_;
  // Of the rules that have not been removed. Two have one match only if etcd has lost data.
  absl::btree_multimap<store::RuleMatch, store::RuleId> ids_;
  std::map<Shape, size_t, std::greater<>> rule_counts_;
};

}  // namespace shardnat::policy
