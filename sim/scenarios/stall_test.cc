// How long established flows stall in a takeover, and how often repeated pauses cause one.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kMaxStall = 100ms;

TEST(StallTest, BuddyTranslatesForAStoppedOwner) {
  for (const bool is_crash : {false, true}) {
    OwnershipScenario sim;
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.RunFor(100ms);
    ASSERT_TRUE(sim.AuditFlow(flow));
    if (is_crash) {
      sim.cluster().CrashNode(kShardA);
    } else {
      sim.cluster().PauseNode(kShardA);
    }
    EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer, 45ms));
  }
}

TEST(StallTest, StalledWorkerStallsNoFlowAndLosesOnlyItsOwnSlice) {
  OwnershipScenario sim({.router_count = 1, .slices_per_shard = 2, .shard_worker_count = 2});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.cluster().PauseNode(kShardA, PausePoint::kBetweenIterations, /*worker_index=*/0);
  for (const Time end = sim.now() + 200ms; sim.now() < end; sim.RunFor(1ms)) {
    ASSERT_TRUE(sim.ProbeFlow(flow, Side::kServer, 10ms));
  }
  EXPECT_EQ(sim.GetOwner(OwnershipScenario::kSlice), kShardB);
  EXPECT_EQ(sim.GetOwner(SliceId{1}), kShardA);
}

TEST(StallTest, DataDoesNotWaitBehindAReplayedSynAck) {
  OwnershipScenario sim({.shard_count = 2});  // The new owner gets no buddy.
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  ASSERT_TRUE(sim.RunUntil([&] { return flow.is_established; }, 1s, 10us));
  sim.cluster().CrashNode(kShardA);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer, kMaxStall));
}

TEST(StallTest, NoPacketIsLostIfTheWatchOvertakesTheResultOfTheSwap) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm));  // No copy can replace its first data.
  sim.network().ImpairMessages({.channel = Channel::kStoreResponse}, {.delay = 3ms});
  sim.cluster().CrashNode(kShardA);
  const Time end = sim.now() + kMaxStall;
  ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm, 10ms));  // The router leaves the owner.
  const Flow& new_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  while (sim.now() < end) {
    ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm, 10ms));
  }
  EXPECT_TRUE(new_flow.is_established);
}

// A is the owner of one slice and the buddy of another.
void ExpectNoFlapping(Duration pause_length, Duration run_length) {
  OwnershipScenario sim;
  const std::array slices = {OwnershipScenario::kSlice, SliceId{3}};
  ASSERT_EQ(sim.GetBuddy(slices[1]), kShardA);
  const auto count_record_changes = [&] {
    return sim.GetSlice(slices[0]).generation + sim.GetSlice(slices[1]).generation;
  };
  for (const SliceId slice : slices) sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm()}, slice));
  const uint64_t initial_change_count = count_record_changes();
  for (const Time end = sim.now() + 40s; sim.now() < end; sim.RunFor(run_length)) {
    sim.cluster().PauseNode(kShardA);
    for (const Flow& flow : sim.traffic().flows()) {
      for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
    }
    sim.RunFor(pause_length);
    sim.cluster().ResumeNode(kShardA);
  }
  EXPECT_LT(ToMilliseconds(sim.GetMaxPacketDelay(0)), ToMilliseconds(kMaxStall));
  // A loses its roles in three changes, and regains them in three. After one return the hold-down
  // exceeds `run_length`. If only some pauses are detected, hold-downs of 5, 10 and 20 s can pass.
  const bool is_always_detected = pause_length > wire::LinkSettings().shard_heartbeat.GetTimeout();
  const int max_return_count = is_always_detected ? 1 : 3;
  EXPECT_LE(count_record_changes() - initial_change_count, 3 + 6 * max_return_count);
}

TEST(StallTest, RepeatedPausesCauseNoFlapping) {
  for (const Duration pause_length :
       {15ms, 32ms, 35ms, 38ms, 45ms, 55ms, 65ms, 80ms, 95ms, 300ms, 1500ms}) {
    for (const Duration run_length : {101ms, 1001ms, 6001ms}) {
      SCOPED_TRACE(FormatDuration(pause_length) + " after each " + FormatDuration(run_length));
      ExpectNoFlapping(pause_length, run_length);
    }
  }
}

}  // namespace
}  // namespace shardnat::sim
