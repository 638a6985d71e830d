// Faults that last, alone and followed by the failure of a shard.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr Node kRouter0 = Node::Router(0);
constexpr Node kRouter1 = Node::Router(1);
constexpr Node kRouter2 = Node::Router(2);
constexpr Duration kMaxStall = 3s;

struct StoreCut {
  std::string name;
  std::vector<Node> cut_shards;
  Node crashed_shard;
  Duration time_before_crash;
};

class StoreCutTest : public testing::TestWithParam<StoreCut> {};

TEST_P(StoreCutTest, FlowsAndAdmissionSurviveTheCrashOfThePartner) {
  OwnershipScenario sim(MakeShortLeaseOptions());
  sim.ConnectFlows(20);
  sim.CutLinks(GetParam().cut_shards, {kStore});
  sim.RunFor(GetParam().time_before_crash);
  ASSERT_TRUE(sim.cluster().IsHealthy());

  sim.cluster().CrashNode(GetParam().crashed_shard);
  sim.AuditAllFlows();
  EXPECT_TRUE(sim.cluster().IsHealthy());
  sim.RunFor(2 * sim.cluster().options().shard.replication.lease);
  sim.ConnectFlows(20);
  sim.AuditAllFlows();
}

INSTANTIATE_TEST_SUITE_P(
    , StoreCutTest,
    testing::Values(StoreCut{"BuddyForLong", {kShardB}, kShardA, 15s},
                    StoreCut{"BuddyJustNow", {kShardB}, kShardA, 0s},
                    StoreCut{"OwnerForLong", {kShardA}, kShardB, 15s},
                    StoreCut{"OwnerJustNow", {kShardA}, kShardB, 0s},
                    StoreCut{"AllButOneShard", {kShardA, kShardB, kShardC}, kShardA, 0s}),
    [](const auto& test) { return test.param.name; });

TEST(LastingFaultTest, OwnerCutFromTheStoreRecruitsAShardThatHasRestartedSince) {
  OwnershipScenario sim({.shard_count = 3});
  sim.ConnectFlows(20);
  sim.CutLinks({kShardA}, {kStore});
  sim.cluster().CrashNode(kShardC);
  sim.cluster().StartNode(kShardC);
  ASSERT_TRUE(sim.WaitUntilHealthy());

  sim.cluster().CrashNode(kShardB);
  EXPECT_TRUE(sim.WaitUntilHealthy(kMaxStall));
  sim.AuditAllFlows();
}

struct LinkCuts {
  std::string name;
  int shard_count = 0;
  int router_count = 0;
  std::vector<std::pair<Node, Node>> links;
};

class LinkCutTest : public testing::TestWithParam<LinkCuts> {};

TEST_P(LinkCutTest, OwnerSettlesAndIdleSessionsExpire) {
  Options options{.shard_count = GetParam().shard_count, .router_count = GetParam().router_count};
  options.shard.slice.nat.timeouts.tcp_established = 20s;
  options.shard.slice.nat.outage_extension = 0s;
  OwnershipScenario sim(options);
  sim.ConnectFlows(20);
  for (const auto& [first, second] : GetParam().links) sim.CutLinks({first}, {second});
  sim.RunFor(40s);
  EXPECT_LE(sim.GetSlice(kSlice).epoch, 3);
  if (GetParam().shard_count == 2) {  // A Delete needs the buddy's ack.
    sim.network().RemoveAllRules();
    sim.RunFor(1s);
  }
  EXPECT_EQ(sim.cluster().FindSlice(sim.GetOwner(kSlice), kSlice)->GetSessionCount(), 0);
}

INSTANTIATE_TEST_SUITE_P(
    , LinkCutTest,
    testing::Values(LinkCuts{"DisjointRouters", 4, 2, {{kShardA, kRouter1}, {kShardB, kRouter0}}},
                    LinkCuts{"DisjointRoutersAndNoLinkToTheOnlyPeer",
                             2,
                             2,
                             {{kShardA, kRouter1}, {kShardB, kRouter0}, {kShardA, kShardB}}},
                    LinkCuts{"NativeShardReachesOneOfThreeRouters",
                             4,
                             3,
                             {{kShardA, kRouter1}, {kShardA, kRouter2}}}),
    [](const auto& test) { return test.param.name; });

TEST(LastingFaultTest, DeposedOwnerTakesOverAgainOnceItsUnreachableSuccessorCrashes) {
  OwnershipScenario sim({.shard_count = 2});
  sim.ConnectFlows(20);
  sim.CutLinks({kShardA}, {kRouter1, kShardB});
  sim.CutLinks({kShardB}, {kRouter0});
  sim.RunFor(12s);
  const Node owner = sim.GetOwner(kSlice);
  sim.cluster().CrashNode(owner);
  EXPECT_TRUE(sim.RunUntil([&] { return sim.GetOwner(kSlice) != owner; }, kMaxStall + 100ms));
  sim.RunFor(1s);
  sim.AuditAllFlows();
}

TEST(LastingFaultTest, SliceLeavesAnOwnerThatIsCutFromTheOnlyRunningRouter) {
  OwnershipScenario sim;
  sim.ConnectFlows(20);
  sim.cluster().CrashNode(kRouter1);
  sim.RunFor(1s);
  sim.CutLinks({kShardA}, {kRouter0});
  EXPECT_TRUE(sim.RunUntil([&] { return sim.GetOwner(kSlice) == kShardB; }, 1s));
  sim.RunFor(100ms);
  sim.AuditAllFlows();
}

// No other shard can be the buddy.
TEST(LastingFaultTest, DrainHandsNoSliceToABuddyWithoutRouters) {
  OwnershipScenario sim;
  sim.CutLinks({kShardB}, {kAllRouters});
  const Network::RuleId rule = sim.CutLinks({kShardA}, {kShardC, kShardD});
  sim.RunFor(1s);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.RunFor(20s);
  EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1);
  sim.network().RemoveRule(rule);
  EXPECT_TRUE(sim.RunUntil([&] { return sim.GetOwner(kSlice) != kShardA; }, 10s));
  EXPECT_NE(sim.GetOwner(kSlice), kShardB);
}

TEST(LastingFaultTest, IdleSessionsExpireThroughRepeatedTakeoversAndFailbacks) {
  Options options = MakeShortLeaseOptions();
  options.shard.slice.nat.timeouts.tcp_established = 5s;
  options.shard.replication.hold_down = options.shard.replication.max_hold_down = 1s;
  OwnershipScenario sim(options);
  sim.ConnectFlows(20);
  const Time end_time = sim.now() + 2 * 5s + options.shard.replication.lease + 2s;
  while (sim.now() < end_time) {
    sim.cluster().PauseNode(kShardA);
    sim.RunFor(300ms);
    sim.cluster().ResumeNode(kShardA);
    ASSERT_TRUE(sim.WaitForFailback());
  }
  EXPECT_GT(sim.GetSlice(kSlice).epoch, 10);
  EXPECT_EQ(sim.cluster().FindSlice(kShardA, kSlice)->GetSessionCount(), 0);
}

}  // namespace
}  // namespace shardnat::sim
