// Known issues of admission and availability during a fault. Each test has an expected failure, and
// so fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

bool IsFlowAdmittedAfterTheOwnersCrash(Duration chunk_interval) {
  Options options;
  UseSlowSnapshots(options, chunk_interval);
  OwnershipScenario sim(options);
  sim.ConnectFlows(150);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(200ms);
  return sim.ConnectFlow(sim.MakeFlowSpec(), 1s).is_established;
}

TEST(OpenFaultIssuesTest, FlowIsAdmittedDuringASlowSnapshot) {
  ASSERT_TRUE(IsFlowAdmittedAfterTheOwnersCrash(/*chunk_interval=*/1ms));
  const bool is_admitted = IsFlowAdmittedAfterTheOwnersCrash(/*chunk_interval=*/20ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_admitted), "is_admitted");
}

// The buddy keeps its whole table while it stages the snapshot, so its acks cannot count.
bool IsFlowAdmittedAfterTheOwnersRestart(Duration chunk_interval) {
  Options options;
  UseSlowSnapshots(options, chunk_interval);
  OwnershipScenario sim(options);
  sim.ConnectFlows(150);
  sim.cluster().RestartProcess(kShardA);
  sim.RunFor(100ms);
  return sim.ConnectFlow(sim.MakeFlowSpec(), 1s).is_established;
}

TEST(OpenFaultIssuesTest, FlowIsAdmittedDuringASlowSnapshotToTheSameBuddy) {
  ASSERT_TRUE(IsFlowAdmittedAfterTheOwnersRestart(/*chunk_interval=*/1ms));
  const bool is_admitted = IsFlowAdmittedAfterTheOwnersRestart(/*chunk_interval=*/20ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_admitted), "is_admitted");
}

// Expects that no reply is lost unless it was sent while the router was down.
int CountRepliesLostInARouterRestart(bool loses_machine) {
  constexpr Duration kRestartDuration = 5ms;
  OwnershipScenario sim;
  // The border router selects a router by a reply's addresses.
  for (uint32_t server = 0; server < 32; ++server) {
    sim.ConnectFlow({.vm = sim.GetVm(), .remote = {GetServerAddress(server), 443}});
  }
  const auto send_replies = [&](Duration duration) {
    for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(1ms)) {
      for (const Flow& flow : sim.traffic().flows()) sim.traffic().SendPacket(flow, Side::kServer);
    }
  };
  send_replies(50ms);
  const Time crash_time = sim.now();
  if (loses_machine) {
    sim.cluster().CrashNode(Node::Router(0));
  } else {
    sim.cluster().KillProcess(Node::Router(0));
  }
  send_replies(kRestartDuration);
  sim.cluster().StartNode(Node::Router(0));
  send_replies(500ms);
  sim.RunFor(1s);
  int lost_count = 0;
  for (const SentPacket& packet : sim.traffic().packets()) {
    if (packet.delivery_time != kNever) continue;
    ++lost_count;
    EXPECT_GE(ToMilliseconds(packet.send_time - crash_time), 0);
    EXPECT_LT(ToMilliseconds(packet.send_time - crash_time), ToMilliseconds(kRestartDuration));
  }
  return lost_count;
}

TEST(OpenFaultIssuesTest, RouterProcessThatRestartsAtOnceLosesNoReply) {
  EXPECT_EQ(CountRepliesLostInARouterRestart(/*loses_machine=*/false), 0);
}

TEST(OpenFaultIssuesTest, RouterMachineThatRestartsAtOnceLosesNoReply) {
  const int lost_count = CountRepliesLostInARouterRestart(/*loses_machine=*/true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(lost_count, 0), "lost_count");
}

// A VM sends 2,500 packets/s while its host agent is paused for 400 ms. The host's link carries
// 100,000 packets/s, and queues up to `max_queue_length`.
int CountLossesOfAHostPause(int max_queue_length) {
  constexpr Node kHost = Node::Host(0);
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.network().LimitRate({.from = {kHost}},
                          {.service_time = 10us, .max_queue_length = max_queue_length});
  sim.cluster().PauseNode(kHost);
  for (const Time end = sim.now() + 400ms; sim.now() < end; sim.RunFor(400us)) {
    sim.traffic().SendPacket(flow, Side::kVm);
  }
  sim.cluster().ResumeNode(kHost);
  sim.RunFor(2s);
  return std::ranges::count(sim.traffic().packets(), kNever, &SentPacket::delivery_time);
}

TEST(OpenFaultIssuesTest, BacklogOfAHostAgentPassesASmallUnderlayQueue) {
  ASSERT_EQ(CountLossesOfAHostPause(/*max_queue_length=*/4096), 0);
  EXPECT_EQ(CountLossesOfAHostPause(/*max_queue_length=*/256), 0);
}

// Both replicas reboot, and the operator reopens their slice.
bool IsReopenedBeforeTheLeaseEnds(bool loses_store_data) {
  Options options;
  UseShortTimers(options);
  options.shard.replication.confirmation_timeout = options.shard.replication.lease;
  options.shard.replication.lease = 1h;
  OwnershipScenario sim(options);
  for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
  if (loses_store_data) sim.store().RestoreBackup({});
  for (const Node shard : {kShardA, kShardB}) sim.cluster().StartNode(shard);
  EXPECT_TRUE(sim.WaitUntilHealthy(10s));
  AbortOnError(sim.administrator().ReopenSlice(kSlice));
  sim.RunFor(10s);
  return sim.cluster().FindSlice(sim.GetOwner(kSlice), kSlice)->GetStatus().closed_duration == 0s;
}

TEST(OpenFaultIssuesTest, ReplicasThatRebootWhileTheStoreIsEmptyReturnTheirLeases) {
  ASSERT_TRUE(IsReopenedBeforeTheLeaseEnds(/*loses_store_data=*/false));
  EXPECT_TRUE(IsReopenedBeforeTheLeaseEnds(/*loses_store_data=*/true));
}

// A gateway that ignores pings at random can ignore such a run of one shard's, and no other's.
TEST(OpenFaultIssuesTest, RunOfIgnoredPingsMovesNoSlice) {
  OwnershipScenario sim;
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  const uint64_t initial_generation = sim.store().state()->slices.Find(kSlice)->generation;
  const Network::RuleId ping_loss =
      sim.network().DropMessages({.from = {kUpstream}, .to = {kShardA}});
  for (const Time end = sim.now() + 800ms; sim.now() < end; sim.RunFor(10ms)) {
    ASSERT_TRUE(sim.AuditFlow(flow));
  }
  sim.network().RemoveRule(ping_loss);
  sim.RunFor(2s);
  const uint64_t final_generation = sim.store().state()->slices.Find(kSlice)->generation;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(final_generation, initial_generation), "final_generation");
}

// B takes the slice over, because it does not hear A. C can neither hand its own slice over nor
// reach a router, and does not hear B, so it sends the lookups of its overflow to A.
uint64_t CountSwapsAfterFiveCutsHaveSettled(bool has_lookups, uint64_t seed) {
  Options options{.seed = seed, .shard_count = 3};
  SetPortCount(options, 20);
  OwnershipScenario sim(options);
  sim.network().DropMessages({.from = {kShardA}, .to = {kShardB}});
  sim.network().DropMessages({.from = {kStore}, .to = {kShardA}});
  sim.network().DropMessages({.from = {kShardB}, .to = {kShardC}});
  sim.network().DropMessages({.from = {kShardC}, .to = {kAllRouters}});
  sim.CutLinks({kShardC}, {kStore});
  const auto run_and_get_epoch = [&](Duration duration) {
    for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(50ms)) {
      if (!has_lookups) continue;
      sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kUdp}, SliceId{2}));
    }
    return sim.GetSlice(kSlice).epoch;
  };
  const uint64_t settled_epoch = run_and_get_epoch(5s);
  return run_and_get_epoch(20s) - settled_epoch;
}

// See journal/amplified-seeds.md.
TEST(OpenFaultIssuesTest, BuddyWithoutStoreRepliesLeavesTheSliceToALiveOwner) {
  // It depends on the order in which the links time out.
  uint64_t swap_count = 0;
  for (uint64_t seed = 1; seed <= 8 && swap_count == 0; ++seed) {
    ASSERT_EQ(CountSwapsAfterFiveCutsHaveSettled(/*has_lookups=*/false, seed), 0);
    swap_count = CountSwapsAfterFiveCutsHaveSettled(/*has_lookups=*/true, seed);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(swap_count, 0), "swap_count");
}

}  // namespace
}  // namespace shardnat::sim
