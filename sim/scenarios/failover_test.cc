// Faults of replication and failover that operators have reported against other NATs.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;
using replication::ItemKind;
using replication::Protection;
using replication::Role;

constexpr SliceId kSlice = OwnershipScenario::kSlice;

TEST(FailoverTest, FullShardCrashesUnderTrafficAndLosesNoPacket) {
  OwnershipScenario sim({.shard_count = 3, .addresses_per_slice = 4});
  sim.administrator().SetTenantSettings(TenantId{1},
                                        {.session_cap = 1'000'000, .new_flow_rate = 1'000'000});
  sim.RunFor(100ms);
  sim.ConnectFlows(187'500);
  const size_t first_packet = sim.traffic().packets().size();
  for (int step = 0; step < 200; ++step) {
    if (step == 20) {
      ASSERT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp)).is_established);
      sim.cluster().CrashNode(kShardA);
    }
    for (int index = 0; index < 20; ++index) {
      sim.traffic().SendPacket(sim.traffic().flows()[index],
                               index < 10 ? Side::kVm : Side::kServer);
    }
    sim.RunFor(1ms);
  }
  EXPECT_TRUE(sim.WaitUntilHealthy(800ms));
  EXPECT_LT(sim.GetMaxPacketDelay(first_packet), 100ms);
  sim.AuditAllFlows();
}

TEST(FailoverTest, EveryEndpointThatAServerSawSurvivesACrashAtAnyStepOfAdmission) {
  const Selector losses[] = {{.from = {kShardA}, .to = {kShardB}},
                             {.from = {kShardB}, .to = {kShardA}}};
  int admitted_before_crash_count = 0;
  for (const Protocol protocol : {Protocol::kTcp, Protocol::kUdp}) {
    for (const Selector& loss : losses) {
      for (Duration crash_delay = 50us; crash_delay < 4ms; crash_delay += 100us) {
        SCOPED_TRACE(FormatDuration(crash_delay));
        OwnershipScenario sim({.shard_count = 3});
        const auto rule = sim.network().DropMessages(loss);
        const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec(protocol));
        const Duration loss_duration = std::min<Duration>(crash_delay, 1ms);
        sim.RunFor(loss_duration);
        sim.network().RemoveRule(rule);
        sim.RunFor(crash_delay - loss_duration);
        admitted_before_crash_count += flow.public_endpoint.has_value();
        sim.cluster().CrashNode(kShardA);
        sim.RunFor(200ms);
        sim.AuditAllFlows();
      }
    }
  }
  EXPECT_GT(admitted_before_crash_count, 20);
}

TEST(FailoverTest, OwnerThatResumesAfterItsPortsWereReusedSendsNothing) {
  for (const PausePoint point :
       {PausePoint::kBetweenIterations, PausePoint::kAfterClockRead, PausePoint::kBeforeSend}) {
    Options options;
    UseShortTimers(options);
    SetPortCount(options, 1);
    OwnershipScenario sim(options);
    const Flow& old_flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
    sim.cluster().PauseNode(kShardA, point);
    sim.traffic().SendPacket(old_flow, Side::kVm);
    sim.traffic().SendPacket(old_flow, Side::kServer);
    const Flow& queued_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
    sim.RunFor(6s);
    const Flow& new_flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp, 1));
    ASSERT_EQ(new_flow.public_endpoint, old_flow.public_endpoint);

    const int old_receive_count = old_flow.server_receive_count + old_flow.vm_receive_count;
    sim.cluster().ResumeNode(kShardA);
    sim.RunFor(100ms);
    EXPECT_EQ(queued_flow.server_receive_count, 0);
    EXPECT_EQ(sim.GetOwner(kSlice), kShardB);
    EXPECT_EQ(old_flow.server_receive_count + old_flow.vm_receive_count, old_receive_count);
    EXPECT_TRUE(sim.AuditFlow(new_flow));
  }
}

TEST(FailoverTest, SlowBuddyLimitsAdmissionButNotEstablishedFlows) {
  constexpr Duration kStep = 40ms;
  constexpr int kFlowsPerStep = 250;      // 6,250 a second.
  constexpr size_t kBytesPerStep = 1400;  // Of records: some 500 flows a second.
  OwnershipScenario sim({.shard_count = 2, .addresses_per_slice = 4});
  sim.administrator().SetTenantSettings(TenantId{1},
                                        {.session_cap = 1'000'000, .new_flow_rate = 1'000'000});
  const Flow& established = sim.ConnectFlow(sim.MakeFlowSpec());

  size_t byte_budget = 0;
  Selector excess = SelectStreamItems(kShardA, kShardB, ItemKind::kRecord);
  excess.filter = [&, has_record = excess.filter](const Message& message) {
    if (!has_record(message)) return false;
    if (message.datagram.size() > byte_budget) return true;
    byte_budget -= message.datagram.size();
    return false;
  };
  const auto limit = sim.network().DropMessages(excess);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.is_server_silent = true;
  for (Duration elapsed{}; elapsed < 60s; elapsed += kStep) {
    byte_budget += kBytesPerStep;
    ++spec.remote.port;
    const int receive_count = established.vm_receive_count;
    for (int index = 0; index < kFlowsPerStep; ++index) sim.traffic().OpenFlow(spec);
    sim.traffic().SendPacket(established, Side::kServer);
    sim.RunFor(kStep);
    ASSERT_EQ(established.vm_receive_count, receive_count + 1);
    ASSERT_LT(sim.cluster().GetReplicaStatus(kShardA, kSlice)->uncommitted_record_count, 10'000);
  }
  sim.RunFor(2s);
  sim.network().RemoveRule(limit);
  ASSERT_TRUE(sim.WaitUntilHealthy());

  const std::deque<Flow>& flows = sim.traffic().flows();
  const size_t refused_count = std::count_if(
      flows.begin(), flows.end(), [](const Flow& flow) { return !flow.public_endpoint; });
  EXPECT_GT(refused_count, 300'000);
  EXPECT_GT(flows.size() - refused_count, 10'000);
  EXPECT_EQ(sim.cluster().GetCounter(kShardA, "shard.refused.buddy_unreachable"), refused_count);
  EXPECT_TRUE(
      sim.RunUntil([&] { return sim.replica_checker().AreReplicasEqual(kSlice); }, 1s, 33ms));
}

TEST(FailoverTest, LateRecordsOfAPortsPreviousFlowChangeNothing) {
  Options options;
  UseShortTimers(options);
  SetPortCount(options, 1);
  OwnershipScenario sim(options);
  // The first transmission of each record is held, and its retransmission passes.
  int transmission_count = 0;
  Selector first_transmissions = SelectStreamItems(kShardA, kShardB, ItemKind::kRecord);
  first_transmissions.filter = [&,
                                has_record = first_transmissions.filter](const Message& message) {
    return has_record(message) && ++transmission_count % 2 == 1;
  };
  const auto duplicates = sim.network().HoldMessages(first_transmissions);
  const Flow& first_flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.RunFor(6s);
  const Flow& second_flow = sim.ConnectFlow(sim.MakeFlowSpec(Protocol::kUdp, 1));
  ASSERT_EQ(second_flow.public_endpoint, first_flow.public_endpoint);
  ASSERT_GE(sim.network().GetMatchCount(duplicates), 3);

  sim.network().RemoveRule(duplicates);
  sim.RunFor(10ms);
  sim.cluster().CrashNode(kShardA);
  EXPECT_TRUE(sim.AuditFlow(second_flow));
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  EXPECT_TRUE(sim.AuditFlow(second_flow));
  EXPECT_EQ(first_flow.vm_receive_count, 0);
}

TEST(FailoverTest, SnapshotSurvivesReloadsAndTheLossOfItsLastDatagram) {
  OwnershipScenario sim;
  sim.ConnectFlows(20'000);
  const uint64_t snapshot_count = sim.cluster().GetCounter(kShardA, "shard.snapshot_started");
  sim.network().ImpairMessages({.from = {kShardD}, .to = {kShardA}}, {.delay = 5ms});
  const auto last_datagram =
      sim.network().DropMessages(SelectStreamItems(kShardA, kShardD, ItemKind::kSnapshotEnd));
  sim.CutLinks({kShardA}, {kShardB});
  ASSERT_TRUE(sim.WaitForRole(kShardD, Role::kLearner));
  for (int count = 0; count < 10; ++count) {
    sim.RunFor(1ms);
    sim.cluster().ReloadShard(kShardA);
  }
  ASSERT_EQ(sim.network().GetMatchCount(last_datagram), 0);
  ASSERT_TRUE(sim.WaitForMatch(last_datagram));
  sim.network().RemoveRule(last_datagram);

  ASSERT_TRUE(sim.WaitForRole(kShardD, Role::kBuddy));
  EXPECT_EQ(sim.cluster().GetCounter(kShardA, "shard.snapshot_started"), snapshot_count + 1);
  EXPECT_TRUE(sim.replica_checker().AreReplicasEqual(kSlice));
}

// The two ends of a link time out in either order, depending on the time of the cut.
TEST(FailoverTest, OwnerCutFromEveryShardAtAnyTimeKeepsTheSlice) {
  const Selector cuts[] = {{{kShardA}, {kAllShards}},
                           {{kAllShards}, {kShardA}},
                           {{kShardA}, {kAllShards}, /*both_ways=*/true}};
  for (const int shard_count : {2, 4}) {
    for (const Selector& cut : cuts) {
      for (uint64_t seed = 1; seed <= 15; ++seed) {
        OwnershipScenario sim({.seed = seed, .shard_count = shard_count});
        sim.RunFor(seed * 3ms);
        sim.network().DropMessages(cut);
        sim.RunFor(3s);
        EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1) << "seed " << seed << ", cut " << &cut - cuts;
      }
    }
  }
}

TEST(FailoverTest, CrashOfAnOwnerThatIsCutFromEveryShardStallsBriefly) {
  for (const Duration isolation : {3s, 12s}) {  // The buddy's lease ends in between.
    OwnershipScenario sim;
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.CutLinks({kShardA}, {kAllShards});
    sim.RunFor(isolation);
    sim.cluster().CrashNode(kShardA);
    for (const Time end = sim.now() + 200ms; sim.now() < end; sim.RunFor(4ms)) {
      sim.traffic().OpenFlow(sim.MakeFlowSpec());
      sim.traffic().SendPacket(flow, Side::kServer);
    }
    EXPECT_LT(sim.GetMaxPacketDelay(0, /*max_stranded_count=*/4), 100ms)
        << FormatDuration(isolation);
  }
}

TEST(FailoverTest, RouterPrefersADetourToABuddyWithoutALease) {
  for (const Node router : {Node::Router(0), Node::Router(1)}) {
    OwnershipScenario sim;
    sim.ConnectFlows(20);
    sim.CutLinks({kShardA}, {kAllShards, router});
    sim.CutLinks({kShardB}, {Node::Router(1 - router.index)});
    sim.RunFor(12s);
    sim.AuditAllFlows();
    EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1);
  }
}

TEST(FailoverTest, UnusableBuddyRefusesNewFlowsAndShowsTheCause) {
  const auto change_version = [](const Message& message) {
    message.datagram[0] = wire::GetProtocolVersion() + 1;
    return false;
  };
  const std::pair<Selector, Protection> cases[] = {
      {{.from = {kShardA}, .to = {kShardB}}, Protection::kBuddyUnreachable},
      {{.from = {kShardB}, .to = {kShardA}}, Protection::kBuddyUnreachable},
      {{.from = {kShardA}, .to = {kShardB}, .both_ways = true, .filter = change_version},
       Protection::kBuddyVersionMismatch},
  };
  for (const auto& [fault, expected_cause] : cases) {
    OwnershipScenario sim({.shard_count = 2});
    const Flow& old_flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.network().DropMessages(fault);
    for (int count = 0; count < 12; ++count) {
      EXPECT_EQ(sim.ConnectFlow(sim.MakeFlowSpec()).server_receive_count, 0);
      EXPECT_TRUE(sim.AuditFlow(old_flow));
    }
    EXPECT_EQ(sim.cluster().GetCounter(kShardA, "shard.refused.buddy_unreachable"), 12);
    EXPECT_EQ(sim.cluster().GetReplicaStatus(kShardA, kSlice)->protection, expected_cause);
    sim.network().RemoveAllRules();
    ASSERT_TRUE(sim.WaitUntilHealthy());
    EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  }
}

}  // namespace
}  // namespace shardnat::sim
