// The owner is killed while a first packet waits for its commit, after another wait on that shard.
// The router must still have the packet's copy, although that opens no session.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

// Exceeds a router's round and its echo, and is below every failure timeout.
constexpr Duration kWaitDuration = 5ms;

TEST(WaitingPacketReplayTest, PacketThatTheWorkerReadLateIsReplayed) {
  for (Duration read_delay = 0ms; read_delay <= kWaitDuration; read_delay += 1ms) {
    SCOPED_TRACE(FormatDuration(read_delay));
    OwnershipScenario sim;
    sim.ConnectFlow(sim.MakeFlowSpec());
    sim.cluster().PauseNode(kShardA);
    const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
    sim.RunFor(read_delay);
    sim.HoldFrames(kShardB, kShardA, FrameType::kReplication);
    sim.cluster().ResumeNode(kShardA);
    sim.RunFor(kWaitDuration);
    ASSERT_FALSE(flow.is_established);
    sim.cluster().KillProcess(kShardA);
    sim.RunFor(1s);
    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.dropped.unusable_copy"), 1);
  }
}

// The packet waits on the buddy for the end of a handoff, and then for a commit.
TEST(WaitingPacketReplayTest, PacketThatWaitedForTheOwnershipIsReplayed) {
  OwnershipScenario sim;
  const Flow& old_flow = sim.ConnectFlow(sim.MakeFlowSpec());
  ASSERT_TRUE(sim.ProbeFlow(old_flow, Side::kVm));  // No copy can replace its first data.
  const Network::RuleId step_down = sim.network().HoldMessages(
      SelectReplicationMessages(kShardA, kShardB, [](const replication::Message& message) {
        return std::holds_alternative<replication::StepDown>(message);
      }));
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  ASSERT_TRUE(sim.WaitForMatch(step_down));
  // The routers must select shard B, because shard A would keep a copy of what it relays.
  const Network::RuleId cut = sim.CutLinks({kAllRouters}, {kShardA});
  ASSERT_TRUE(sim.ProbeFlow(old_flow, Side::kVm));
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.RunFor(kWaitDuration);
  sim.HoldFrames(kShardB, kShardA, FrameType::kReplication);
  sim.HoldStoreWrites(kShardB);  // Another buddy would commit the session.
  sim.network().RemoveRule(step_down);
  sim.network().RemoveRule(cut);
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
  sim.RunFor(kWaitDuration);
  ASSERT_FALSE(flow.is_established);
  // The cut may have caused a copy of the old flow's SYN.
  const uint64_t earlier_count =
      sim.cluster().GetCounter(kAllShards, "shard.dropped.unusable_copy");
  ASSERT_LE(earlier_count, 1);
  sim.cluster().KillProcess(kShardB);
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.dropped.unusable_copy"), earlier_count + 1);
}

}  // namespace
}  // namespace shardnat::sim
