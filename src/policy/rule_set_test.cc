#include "policy/rule_set.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "policy/rule_changes.h"
#include "store/testing/test_store.h"

namespace shardnat::policy {
namespace {

using packet::Protocol;
using store::RuleId;
using store::RuleMatch;
using store::RuleRecord;

constexpr RuleMatch kSmtp = {.port = 25};

TEST(RuleSetTest, MostSpecificRuleDecidesAfterAnyChanges) {
  Random random(1);
  const auto draw_number = [&](uint32_t count) { return static_cast<uint32_t>(random() % count); };
  const auto draw_flow = [&] {
    return packet::FlowKey{
        .tenant = TenantId{draw_number(3)},
        .protocol = draw_number(2) == 0 ? Protocol::kTcp : Protocol::kUdp,
        .remote = {{draw_number(4) << 30 | draw_number(2)}, static_cast<uint16_t>(draw_number(3))}};
  };
  store::TestStore store;
  RuleSet rules;
  for (int round = 0; round < 1000; ++round) {
    const packet::FlowKey example = draw_flow();
    const uint8_t length = std::array<uint8_t, 4>{0, 1, 31, 32}[draw_number(4)];
    RuleMatch match = {
        {},
        example.protocol,
        {{length == 0 ? 0 : example.remote.address.value >> (32 - length) << (32 - length)},
         length},
        example.remote.port};
    if (draw_number(2) == 0) match.tenant = example.tenant;
    const auto addition = PlanRuleAddition(store.state().rules, match, draw_number(2) == 0);
    if (addition.ok()) store.Apply(addition);
    store.Apply(PlanRuleRemoval(store.state().rules, RuleId{draw_number(200)}));
    if (draw_number(3) == 0) continue;
    rules.SetTable(store.state().rules);

    const packet::FlowKey flow = draw_flow();
    const auto get_rank = [](const RuleMatch& ranked) {
      return std::tuple(ranked.tenant.has_value(), ranked.remote.length, ranked.port);
    };
    const RuleRecord* expected = nullptr;
    for (const auto& [id, rule] : store.state().rules) {
      if (!rule.is_removed && rule.match.tenant.value_or(flow.tenant) == flow.tenant &&
          rule.match.protocol == flow.protocol && rule.match.remote.Contains(flow.remote.address) &&
          (rule.match.port == 0 || rule.match.port == flow.remote.port) &&
          (expected == nullptr || get_rank(rule.match) > get_rank(expected->match))) {
        expected = &rule;
      }
    }
    ASSERT_EQ(rules.FindRule(flow), expected) << round;
    ASSERT_EQ(rules.IsDenied(flow), expected != nullptr && expected->is_denied);
  }
}

TEST(RuleChangesTest, OneMatchHasOneRecordForEachAction) {
  store::TestStore store;
  const auto concurrent_addition = PlanRuleAddition(store.state().rules, kSmtp, false);
  store.Apply(PlanRuleAddition(store.state().rules, kSmtp, true));
  EXPECT_NE(store.Execute(concurrent_addition), store::Outcome::kApplied);
  EXPECT_TRUE(PlanRuleAddition(store.state().rules, kSmtp, true).value().writes.empty());
  EXPECT_EQ(PlanRuleAddition(store.state().rules, kSmtp, false).status().message(),
            "rule 1 says deny tcp port 25 by default; remove it first");
  store.Apply(PlanRuleRemoval(store.state().rules, RuleId{1}));
  const auto concurrent_reuse = PlanRuleAddition(store.state().rules, kSmtp, true);
  store.Apply(PlanRuleAddition(store.state().rules, kSmtp, false));
  EXPECT_NE(store.Execute(concurrent_reuse), store::Outcome::kApplied);
  EXPECT_TRUE(PlanRuleRemoval(store.state().rules, RuleId{1}).writes.empty());
  store.Apply(PlanRuleRemoval(store.state().rules, RuleId{2}));
  store.Apply(PlanRuleAddition(store.state().rules, kSmtp, true));
  EXPECT_FALSE(store.state().rules.Find(RuleId{1})->is_removed);
  EXPECT_EQ(store.state().rules.size(), 2);
}

TEST(RuleChangesTest, RestoredBackupUndoesNoChange) {
  store::TestStore store;
  store.Apply(PlanRuleAddition(store.state().rules, kSmtp, false));
  const store::MemoryStore backup = store.store();
  store.Apply(PlanRuleRemoval(store.state().rules, RuleId{1}));
  store.RestoreBackup(backup);
  EXPECT_TRUE(store.state().rules.Find(RuleId{1})->is_removed);
  EXPECT_EQ(store.state().repairs.size(), 1);
}

}  // namespace
}  // namespace shardnat::policy
