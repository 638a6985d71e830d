#include "policy/rule_changes.h"

#include <gtest/gtest.h>

#include "store/testing/test_store.h"

namespace shardnat::policy {
namespace {

using store::RuleId;

// Every id has a rule that denies one address.
class RuleLimitTest : public testing::Test {
 protected:
  RuleLimitTest() {
    store::Transaction history;
    for (uint32_t id = 1; id <= kMaxRuleCount; ++id) {
      history.writes.push_back(store::EncodeRecord(store::RuleRecord{
          .id = RuleId{id}, .generation = 7, .match = {.remote = {{id}, 32}}, .is_denied = true}));
    }
    store_.Apply(history);
  }

  const RuleTable& rules() { return store_.state().rules; }
  void RemoveRule(uint32_t id) { store_.Apply(PlanRuleRemoval(rules(), RuleId{id})); }

  store::TestStore store_;
};

TEST_F(RuleLimitTest, RulesInForceAreLimited) {
  EXPECT_TRUE(absl::IsFailedPrecondition(PlanRuleAddition(rules(), {.port = 25}, true).status()));
}

TEST_F(RuleLimitTest, RemovedRulesLeaveRoomForNewOnes) {
  RuleSet rule_set;
  rule_set.SetTable(rules());
  for (const uint32_t id : {900, 5}) RemoveRule(id);
  const store::RuleMatch match = {.port = 25};
  store_.Apply(PlanRuleAddition(rules(), match, /*is_denied=*/true).value());

  const store::RuleRecord& rule = *FindRuleWithMatch(rules(), match);
  EXPECT_EQ(rule.id, RuleId{900});
  EXPECT_EQ(rule.generation, 9);  // Shards keep the record with the higher one.
  rule_set.SetTable(rules());
  EXPECT_TRUE(rule_set.IsDenied({.protocol = match.protocol, .remote = {{5}, 25}}));
  EXPECT_FALSE(rule_set.IsDenied({.protocol = match.protocol, .remote = {{900}, 80}}));
}

TEST_F(RuleLimitTest, OnlyOneOfTwoConcurrentAdditionsWithAMatchApplies) {
  for (const uint32_t id : {900, 5}) RemoveRule(id);
  const store::RuleMatch match = rules().Find(RuleId{5})->match;
  const store::Transaction denial = PlanRuleAddition(rules(), match, /*is_denied=*/true).value();
  RemoveRule(1);
  store_.Apply(PlanRuleAddition(rules(), match, /*is_denied=*/false).value());
  EXPECT_NE(store_.Execute(denial), store::Outcome::kApplied);
}

}  // namespace
}  // namespace shardnat::policy
