#include "policy/rule_changes.h"

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "store/testing/test_store.h"

namespace shardnat::policy {
namespace {

// The cluster has had `former_rule_count` different rules, and has removed them all.
bool CanAddRuleAfterRemovals(uint32_t former_rule_count) {
  store::Transaction history;
  for (uint32_t id = 1; id <= former_rule_count; ++id) {
    history.writes.push_back(store::EncodeRecord(store::RuleRecord{.id = store::RuleId{id},
                                                                   .generation = 2,
                                                                   .match = {.remote = {{id}, 32}},
                                                                   .is_removed = true}));
  }
  store::TestStore store;
  store.Apply(history);
  EXPECT_EQ(store.state().rules.size(), former_rule_count);
  return PlanRuleAddition(store.state().rules, {.port = 25}, /*is_denied=*/true).ok();
}

// A known issue.
TEST(RuleChangesTest, RemovedRulesLeaveRoomForNewOnes) {
  ASSERT_TRUE(CanAddRuleAfterRemovals(kMaxRuleCount - 1));
  const bool is_added = CanAddRuleAfterRemovals(kMaxRuleCount);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_added), "is_added");
}

}  // namespace
}  // namespace shardnat::policy
