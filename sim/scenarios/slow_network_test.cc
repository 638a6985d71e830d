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

// An owner that has lost its routers does not wait for its checkpoints before the swap.
TEST(SlowHandoffTest, UnloggedCheckpointsCauseNoTakeoverAndNoEarlyExpiry) {
  constexpr Duration kTimeout = 20s;
  Options options;
  options.shard.slice.nat.timeouts.icmp = kTimeout;
  OwnershipScenario sim(options);
  // Only the worker sees these pings, so the former owner's activity reports do not have them.
  const FlowSpec spec = sim.MakeFlowSpec(packet::Protocol::kIcmp);
  for (int index = 0; index < 10'000; ++index) {
    sim.traffic().OpenFlow(spec);
    if (index % 25 == 0) sim.RunFor(1ms);
  }
  sim.network().ImpairMessages({.from = {kAllShards}, .to = {kAllShards}}, {.delay = 20ms});
  sim.RunFor(kTimeout / 2);
  const Time refresh_time = sim.now();
  for (const Flow& flow : sim.traffic().flows()) {
    sim.traffic().SendPacket(flow, Side::kVm);
    if (flow.index % 25 == 0) sim.RunFor(1ms);
  }
  sim.RunFor(10ms);
  sim.CutLinks({kShardA}, {kAllRouters});
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
  sim.RunFor(refresh_time + kTimeout - 2s - sim.now());
  sim.AuditAllFlows();
}

// Shard B takes over, and the snapshot for shard A never ends.
TEST(SlowHandoffTest, LossyOwnerDoesNotYieldDuringItsBuddysSnapshot) {
  OwnershipScenario sim({.shard_count = 2});
  sim.ConnectFlows(100);
  sim.network().DropMessages(
      SelectStreamItems(kShardB, kShardA, replication::ItemKind::kSnapshotEnd));
  sim.cluster().PauseNode(kShardA);
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
  sim.cluster().ResumeNode(kShardA);
  sim.network().ImpairMessages({{kAllRouters}, {kShardB}}, {.loss_probability = 0.15});
  sim.RunFor(4s);
  EXPECT_EQ(sim.GetSlice(kSlice).epoch, 2);
}

}  // namespace
}  // namespace shardnat::sim
