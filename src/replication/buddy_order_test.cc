#include "replication/buddy_order.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <string>

namespace shardnat::replication {
namespace {

using ::testing::ElementsAre;

// Each character is the failure domain of one shard; a space means none.
store::ClusterState MakeState(std::string_view domains) {
  store::ClusterState state;
  for (size_t index = 0; index < domains.size(); ++index) {
    const auto id = static_cast<ShardId>(index);
    const std::string domain(domains[index] == ' ' ? 0 : 1, domains[index]);
    state.registrations.Put({{.id = id, .incarnation = 1, .failure_domain = domain}});
    state.intents.Put({{.id = id}});
  }
  return state;
}

std::vector<int> ListFirstChoices(const store::ClusterState& state, size_t rotation = 0) {
  std::vector<int> choices;
  for (const auto& [shard, registration] : state.registrations) {
    choices.push_back(ToNumber(ListBuddyCandidates(state, shard, rotation).at(0).replica.shard));
  }
  return choices;
}

TEST(BuddyOrderTest, FormsARingWithoutDomainsOrWithOne) {
  EXPECT_THAT(ListFirstChoices(MakeState("    ")), ElementsAre(1, 2, 3, 0));
  EXPECT_THAT(ListFirstChoices(MakeState("aaaa")), ElementsAre(1, 2, 3, 0));
}

TEST(BuddyOrderTest, AlternatesBetweenDomains) {
  EXPECT_THAT(ListFirstChoices(MakeState("aabbcc")), ElementsAre(2, 3, 4, 5, 1, 0));
}

TEST(BuddyOrderTest, DividesALargeDomainAmongTheOtherShards) {
  EXPECT_THAT(ListFirstChoices(MakeState("aaaaaabb")), ElementsAre(6, 7, 6, 7, 6, 7, 1, 2));
}

TEST(BuddyOrderTest, RotationSpreadsTheChoicesOverOtherDomains) {
  EXPECT_THAT(ListFirstChoices(MakeState("    "), 1), ElementsAre(2, 3, 0, 1));
  EXPECT_THAT(ListFirstChoices(MakeState("aabb"), 1), ElementsAre(3, 2, 0, 1));
}

TEST(BuddyOrderTest, FallbackRotationSpreadsTheSecondChoiceAndAvoidsTheNewOwner) {
  const store::ClusterState state = MakeState("      ");
  std::vector<int> choices;
  for (size_t rotation = 0; rotation < 4; ++rotation) {
    const std::vector<Candidate> candidates = ListBuddyCandidates(state, ShardId{0}, 0, rotation);
    EXPECT_EQ(candidates.at(0).replica.shard, ShardId{1});
    choices.push_back(ToNumber(candidates.at(1).replica.shard));
  }
  EXPECT_THAT(choices, ElementsAre(5, 4, 3, 5));
}

TEST(BuddyOrderTest, RanksDrainingAndEvacuatingShardsLastAndOmitsRemovedOnes) {
  store::ClusterState state = MakeState("abcda");
  state.intents.Put({{.id = ShardId{1}, .membership = store::Membership::kDraining},
                     {.id = ShardId{2}, .evacuated_incarnation = 1},
                     {.id = ShardId{3}, .membership = store::Membership::kRemoved}});
  const std::vector<Candidate> candidates = ListBuddyCandidates(state, ShardId{0}, 0);
  ASSERT_EQ(candidates.size(), 3);
  EXPECT_EQ(candidates[0].replica.shard, ShardId{4});
  EXPECT_EQ(candidates[1].replica.shard, ShardId{1});
  EXPECT_EQ(candidates[2].replica.shard, ShardId{2});
}

TEST(BuddyOrderTest, SingleShardHasNoCandidate) {
  EXPECT_TRUE(ListBuddyCandidates(MakeState(" "), ShardId{0}, 0).empty());
}

}  // namespace
}  // namespace shardnat::replication
