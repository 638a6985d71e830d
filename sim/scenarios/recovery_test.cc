// How long packets wait, and whether any is lost, while the replicas of a slice change under load.

#include "sim/delivery_checker.h"
#include "sim/scenarios/ownership_scenario.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;
constexpr Duration kLoadInterval = 250us;
constexpr Duration kDetectionTime = 10ms;  // Of a lost machine or link.

// Every kLoadInterval, opens a flow and sends a packet each way on an old one.
void RunLoad(OwnershipScenario& sim, Duration duration) {
  const FlowSpec spec = sim.MakeFlowSpec();
  for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(kLoadInterval)) {
    sim.traffic().OpenFlow(spec);
    sim.traffic().SendPacket(sim.traffic().flows().front(), Side::kVm);
    sim.traffic().SendPacket(sim.traffic().flows().front(), Side::kServer);
  }
}

// Runs load for `duration` after `change`, and returns the longest delay of any packet. A failure
// may strand as many SYNs as start within `detection_time`.
Duration MeasureDelay(OwnershipScenario& sim, Duration duration,
                      const std::function<void()>& change, Duration detection_time = 0s) {
  sim.ConnectFlows(1);
  const size_t first_packet = sim.traffic().packets().size();
  RunLoad(sim, 20ms);
  change();
  RunLoad(sim, duration);
  sim.RunFor(100ms);
  return sim.GetMaxPacketDelay(first_packet, detection_time / kLoadInterval);
}

Options MakeOptions(uint64_t seed) {
  Options options{.seed = seed, .network = {.delay = 50us, .jitter = 100us}};
  options.shard.replication.hold_down = 300ms;
  return options;
}

TEST(RecoveryTest, EvacuationAndFailbackLoseNoPacketAndRefuseNoFlow) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    OwnershipScenario sim(MakeOptions(seed));
    const auto evacuate = [&] { ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok()); };
    EXPECT_LT(MeasureDelay(sim, 100ms, evacuate), 20ms);
    EXPECT_EQ(sim.GetOwner(kSlice), kShardB);

    sim.cluster().CrashNode(kShardA);
    EXPECT_LT(MeasureDelay(sim, 700ms, [&] { sim.cluster().StartNode(kShardA); }), 20ms);
    EXPECT_EQ(sim.GetOwner(kSlice), kShardA);
    EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
  }
}

TEST(RecoveryTest, CutBetweenTheReplicasAtAnyStepOfAHandoffLosesNoPacket) {
  for (Duration offset = 0us; offset < 1500us; offset += 50us) {
    OwnershipScenario sim;
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    const size_t first_packet = sim.traffic().packets().size();
    ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
    sim.ScheduleAfter(offset, [&] { sim.CutLinks({kShardA}, {kShardB}); });
    for (int index = 0; index < 200; ++index) {
      sim.traffic().SendPacket(flow, index % 2 == 0 ? Side::kVm : Side::kServer);
      sim.RunFor(50us);
    }
    sim.RunFor(200ms);
    EXPECT_LT(sim.GetMaxPacketDelay(first_packet), 100ms) << FormatDuration(offset);
  }
}

TEST(RecoveryTest, FailureOfOwnerOrBuddyLosesNoPacketOfOldOrNewFlows) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    for (const Node shard : {kShardA, kShardB}) {
      SCOPED_TRACE(fmt::format("seed {}, {}", seed, ToString(shard)));
      OwnershipScenario crashed({.seed = seed});
      const auto crash_shard = [&] { crashed.cluster().CrashNode(shard); };
      EXPECT_LT(MeasureDelay(crashed, 200ms, crash_shard, kDetectionTime), 100ms);
      const Selector cuts[] = {{.from = {shard}, .to = {kAllRouters}},
                               {.from = {kAllRouters}, .to = {shard}},
                               {.from = {shard}, .to = {kAllRouters}, .both_ways = true},
                               {.from = {shard}, .to = {Node::Router(0)}}};
      for (const Selector& cut : cuts) {
        OwnershipScenario sim({.seed = seed, .router_count = 1 + static_cast<int>(seed)});
        const auto cut_link = [&] { sim.network().DropMessages(cut); };
        EXPECT_LT(MeasureDelay(sim, 200ms, cut_link, kDetectionTime), 100ms)
            << "cut " << &cut - cuts;
      }
    }
  }
}

TEST(RecoveryTest, EvacuatedOrDrainedThirdShardIsBuddyUntilTheFailedShardReturns) {
  for (const auto retire_shard : {&Administrator::EvacuateShard, &Administrator::DrainShard}) {
    for (const Node failed_shard : {kShardA, kShardB}) {
      OwnershipScenario sim({.shard_count = 3});
      const auto is_safe_to_stop = [&] {
        return !store::HoldsReplicas(*sim.store().state(), kShardC.ToShardId());
      };
      ASSERT_TRUE((sim.administrator().*retire_shard)(kShardC).ok());
      ASSERT_TRUE(sim.RunUntil(is_safe_to_stop, 10s));
      sim.RunFor(1s);

      const auto crash_shard = [&] { sim.cluster().CrashNode(failed_shard); };
      EXPECT_LT(MeasureDelay(sim, 300ms, crash_shard, kDetectionTime), 200ms);
      EXPECT_TRUE(sim.cluster().IsHealthy());
      EXPECT_FALSE(is_safe_to_stop());
      sim.cluster().StartNode(failed_shard);
      EXPECT_TRUE(sim.RunUntil(is_safe_to_stop, 1s));
    }
  }
}

// The restarted shard receives 16 snapshots at once: 8 as owner and 8 as buddy.
TEST(RecoveryTest, FailbackToAMachineWithASlowNetworkLosesNoReply) {
  constexpr int kFlowCount = 90'000;
  constexpr int kServerCount = 200;
  Options options{.shard_count = 3, .slices_per_shard = 8, .bucket_count = 251};
  options.shard.replication.hold_down = 300ms;
  OwnershipScenario sim(options);
  sim.administrator().SetTenantSettings(TenantId{1},
                                        {.session_cap = 1'000'000, .new_flow_rate = 1'000'000});
  sim.RunFor(100ms);
  for (int index = 0; index < kFlowCount; ++index) {
    sim.traffic().OpenFlow({sim.GetVm(1, index % 2),
                            packet::Protocol::kUdp,
                            {GetServerAddress(index % kServerCount), 443}});
    if (index % kServerCount == 0) sim.RunFor(1ms);
  }
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(1s);
  sim.network().LimitRate({.to = {kShardA}, .channel = Channel::kDatagram},
                          {.service_time = 100us, .max_queue_length = 128});
  sim.cluster().StartNode(kShardA);

  const size_t first_packet = sim.traffic().packets().size();
  for (int index = 0; index < 4000; ++index) {
    sim.traffic().SendPacket(sim.traffic().flows()[index % kServerCount], Side::kServer);
    sim.RunFor(500us);
  }
  sim.RunFor(100ms);
  EXPECT_LT(sim.GetMaxPacketDelay(first_packet), 10ms);
  EXPECT_TRUE(sim.WaitForFailback(0s));
}

TEST(RecoveryTest, PausedOwnerCountsNoRefusalForFlowsThatItsSuccessorAdmitted) {
  for (const Duration pause : {100ms, 950ms, 3000ms}) {
    OwnershipScenario sim;
    const auto pause_owner = [&] {
      sim.cluster().PauseNode(kShardA);
      sim.HoldWatch(kShardA);
      sim.CutLinks({kShardA}, {kAllShards});
    };
    const Duration timeout = sim.cluster().options().shard.link.shard_heartbeat.GetTimeout();
    EXPECT_LT(MeasureDelay(sim, 80ms, pause_owner, timeout + kDetectionTime), 100ms);
    sim.RunFor(pause);
    sim.cluster().ResumeNode(kShardA);
    sim.RunFor(5ms);
    sim.network().RemoveAllRules();
    sim.RunFor(2s);
    SCOPED_TRACE(FormatDuration(pause));
    DeliveryChecker(sim, sim.traffic(), 0s).CheckRefusalsPerFlow(sim.cluster().refused_flows());
  }
}

TEST(RecoveryTest, OwnerWithoutBuddyCountsNoRefusalForARepeatedSynOfAnAdmittedFlow) {
  OwnershipScenario sim({.shard_count = 2});
  FlowSpec spec = sim.MakeFlowSpec();
  spec.is_server_silent = true;
  const Flow& flow = sim.ConnectFlow(spec);
  sim.RunFor(100ms);
  sim.cluster().CrashNode(kShardA);
  sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(2s);
  EXPECT_EQ(sim.cluster().GetCounter(kShardB, "shard.refused.buddy_unreachable"), 0);
}

TEST(RecoveryTest, LossyShardLosesItsRolesUntilItRecovers) {
  for (const Node shard : {kShardA, kShardB}) {
    OwnershipScenario sim;
    sim.ConnectFlows(1);
    const auto loss = sim.network().ImpairMessages(
        {.from = {shard}, .to = {kAllShards, kAllRouters}, .both_ways = true},
        {.loss_probability = 0.1});
    RunLoad(sim, 3s);
    const auto has_role = [&] {
      return sim.GetOwner(kSlice) == shard || sim.GetBuddy(kSlice) == shard;
    };
    EXPECT_FALSE(sim.RunUntil(has_role, 60s));
    sim.network().RemoveRule(loss);
    EXPECT_TRUE(sim.RunUntil(has_role, 30s));
  }
}

TEST(RecoveryTest, ThrottledShardKeepsItsRoles) {
  for (const Node shard : {kShardA, kShardB}) {
    OwnershipScenario sim;
    for (int period = 0; period < 600; ++period) {
      sim.cluster().PauseNode(shard);
      sim.RunFor(40ms);
      sim.cluster().ResumeNode(shard);
      sim.RunFor(10ms);
      ASSERT_EQ(sim.GetOwner(kSlice), kShardA) << period;
      ASSERT_EQ(sim.GetBuddy(kSlice), kShardB) << period;
    }
  }
}

TEST(RecoveryTest, PausesOfSuccessiveOwnersDoNotConcentrateTheSlices) {
  constexpr int kShardCount = 8;
  constexpr int kSlicesPerShard = 4;
  OwnershipScenario sim({.shard_count = kShardCount, .slices_per_shard = kSlicesPerShard});
  for (int paused = 0; paused < 4; ++paused) {
    sim.cluster().PauseNode(Node::Shard(paused));
    sim.RunFor(600ms);
    sim.cluster().ResumeNode(Node::Shard(paused));
    sim.RunFor(400ms);
    // With one buddy for all slices of an owner, the last successor would have 20.
    std::map<Node, int> slice_counts;
    for (int index = 0; index < kShardCount * kSlicesPerShard; ++index) {
      ASSERT_LE(++slice_counts[sim.GetOwner(static_cast<SliceId>(index))], 13) << paused;
    }
  }
}

TEST(RecoveryTest, BuddyInTheOwnersFailureDomainIsReplacedAsSoonAsAPartitionHeals) {
  OwnershipScenario sim({.shard_count = 6, .shards_per_failure_domain = 2});
  sim.ConnectFlows(10);
  const auto cut = sim.CutLinks({kShardA}, {kShardC, kShardD, Node::Shard(4), Node::Shard(5)});
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetBuddy(kSlice), kShardB);
  sim.network().RemoveRule(cut);
  sim.RunFor(500ms);
  ASSERT_NE(sim.GetBuddy(kSlice), kShardB);
  for (const Node shard : {kShardA, kShardB}) sim.cluster().CrashNode(shard);
  sim.RunFor(1s);
  sim.AuditAllFlows();
}

TEST(RecoveryTest, FailureDomainOfEightShardsIsLostAtOnce) {
  for (const bool spread_buddies : {false, true}) {
    Options options{.shard_count = 24,
                    .slices_per_shard = 2,
                    .shards_per_failure_domain = 8,
                    .bucket_count = 251};
    options.shard.replication.spread_buddies = spread_buddies;
    SetPortCount(options, 256);
    OwnershipScenario sim(options);
    for (uint32_t index = 0; index < 300; ++index) {
      ASSERT_TRUE(sim.ConnectFlow({.vm = sim.GetVm(), .remote = {GetServerAddress(index), 443}})
                      .is_established);
    }
    for (int index = 0; index < 8; ++index) sim.cluster().CrashNode(Node::Shard(index));
    sim.RunFor(100ms);
    EXPECT_TRUE(sim.WaitUntilHealthy(900ms));
    sim.AuditAllFlows();
  }
}

}  // namespace
}  // namespace shardnat::sim
