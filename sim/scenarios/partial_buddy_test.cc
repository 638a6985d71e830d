// Settings::admit_during_snapshot: admission while a slice's new buddy receives its snapshot.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

// A snapshot of 150 flows then takes 1.5 s, and reaches the first flow last.
Options MakeOptions() {
  Options options;
  UseSlowSnapshots(options, /*chunk_interval=*/10ms);
  options.shard.replication.admit_during_snapshot = true;
  return options;
}

TEST(PartialBuddyTest, FlowIsAdmittedDuringASlowSnapshot) {
  Options options;
  options.shard.replication.admit_during_snapshot = true;
  OwnershipScenario sim(options);
  sim.ConnectFlows(30'000);
  const auto is_large = [](const Message& message) { return message.datagram.size() > 1000; };
  sim.network().LimitRate(
      {.from = {kShardB}, .to = {kAllShards}, .filter = is_large},
      {.service_time = 1us, .max_queue_length = 200'000, .byte_time = 8us});  // 1 Mbit/s.
  sim.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
  const Flow& early_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(1s);
  EXPECT_TRUE(early_flow.public_endpoint);
  EXPECT_FALSE(sim.cluster().IsProtected(kSlice));
  sim.RunFor(3s);
  const Flow& late_flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(500ms);
  EXPECT_TRUE(late_flow.public_endpoint);
}

TEST(PartialBuddyTest, ReusedTupleWaitsUntilThePartialBuddyHasItsSession) {
  OwnershipScenario sim(MakeOptions());
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  const Flow& first_flow = sim.ConnectFlow(spec);
  sim.ConnectFlows(150);
  sim.traffic().ResetFlow(first_flow, Side::kVm);
  sim.RunFor(100ms);
  sim.cluster().CrashNode(kShardB);
  ASSERT_TRUE(sim.RunUntil([&] { return sim.GetSlice(kSlice).is_buddy_partial; }, 500ms));
  const auto has_session = [&] {
    const slice::Slice* buddy = sim.cluster().FindSlice(sim.GetBuddy(kSlice), kSlice);
    return buddy->GetStreamTable().sessions().FindByFlow(first_flow.key) != nullptr;
  };
  ASSERT_FALSE(has_session());

  const Flow& second_flow = sim.ConnectFlow(spec, 100ms);
  EXPECT_TRUE(second_flow.is_established);
  EXPECT_EQ(second_flow.public_endpoint, first_flow.public_endpoint);
  EXPECT_TRUE(has_session());
}

TEST(PartialBuddyTest, FlowWhoseHostHasLostItsTableContinues) {
  OwnershipScenario sim(MakeOptions());
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.ConnectFlows(150);
  sim.cluster().CrashNode(kShardB);
  sim.cluster().CrashNode(Node::Host(0));
  sim.cluster().StartNode(Node::Host(0));
  sim.RunFor(300ms);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  EXPECT_TRUE(sim.GetSlice(kSlice).is_buddy_partial);
}

TEST(PartialBuddyTest, PausedBuddyKeepsItsRoleOnlyWithoutAdmissionDuringASnapshot) {
  for (const bool admit_during_snapshot : {true, false}) {
    SCOPED_TRACE(admit_during_snapshot);
    Options options = MakeOptions();
    options.shard.replication.admit_during_snapshot = admit_during_snapshot;
    OwnershipScenario sim(options);
    sim.ConnectFlows(150);
    sim.cluster().PauseNode(kShardB);
    sim.RunFor(200ms);
    EXPECT_EQ(sim.ConnectFlow(sim.MakeFlowSpec(), 100ms).is_established, admit_during_snapshot);
    sim.cluster().ResumeNode(kShardB);
    sim.RunFor(100ms);
    ASSERT_EQ(sim.GetBuddy(kSlice) == kShardB, !admit_during_snapshot);
    if (admit_during_snapshot) continue;

    sim.cluster().CrashNode(kShardA);
    ASSERT_TRUE(sim.WaitForRole(kShardB, replication::Role::kOwner));
    sim.AuditAllFlows();
    EXPECT_EQ(sim.counters()["double_losses"], 0);
  }
}

TEST(PartialBuddyTest, SlowBuddyThatHasALinkIsReplacedOnlyByAWholeOne) {
  OwnershipScenario sim(MakeOptions());
  sim.ConnectFlows(150);
  sim.network().DropMessages(
      SelectReplicationMessages(kShardB, kShardA, [](const replication::Message& message) {
        return std::holds_alternative<replication::Ack>(message);
      }));
  ASSERT_TRUE(sim.RunUntil([&] { return sim.GetBuddy(kSlice) != kShardB; }, 5s));
  EXPECT_FALSE(sim.GetSlice(kSlice).is_buddy_partial);
}

}  // namespace
}  // namespace shardnat::sim
