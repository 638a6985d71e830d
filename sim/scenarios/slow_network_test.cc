// Every path between two shards has a long and variable round trip.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

class SlowNetworkTest : public ::testing::Test, public OwnershipScenario {
 protected:
  // The round trip is 80 to 140 ms.
  SlowNetworkTest() {
    ConnectFlows(60'000);
    // A sudden delay would look like silence.
    for (int step = 0; step < 3; ++step) {
      network().ImpairMessages({.from = {kAllShards}, .to = {kAllShards}},
                               {.delay = 40ms / 3, .jitter = step == 2 ? 30ms : 0ms});
      RunFor(500ms);
    }
    RunFor(2s);
  }

  uint64_t GetCount(const std::string& name) {
    return cluster().GetCounter(kAllShards, "shard." + name);
  }
};

TEST_F(SlowNetworkTest, SliceGetsABuddyWithItsFirstSnapshot) {
  ASSERT_EQ(GetOwner(kSlice), kShardA);
  const uint64_t snapshot_count = GetCount("snapshot_started");
  const Time start = now();
  cluster().CrashNode(kShardA);
  ASSERT_TRUE(WaitForRole(kShardB, replication::Role::kOwner));
  EXPECT_TRUE(RunUntil([&] { return cluster().IsProtected(kSlice); }, 20s));
  EXPECT_LT(ToMilliseconds(now() - start), 1500);
  EXPECT_EQ(GetCount("snapshot_started"), snapshot_count + 2);
}

TEST_F(SlowNetworkTest, HandoffDoesNotTimeOut) {
  ASSERT_EQ(GetCount("takeover"), 0);
  for (const Node shard : {kShardA, kShardB}) {
    ASSERT_TRUE(administrator().EvacuateShard(shard).ok());
    for (const Time end = now() + 6s; now() < end; RunFor(10ms)) traffic().OpenFlow(MakeFlowSpec());
    EXPECT_NE(GetOwner(kSlice), shard);
  }
  EXPECT_EQ(GetCount("takeover"), 0);
}

}  // namespace
}  // namespace shardnat::sim
