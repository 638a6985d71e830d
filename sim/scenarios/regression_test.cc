// Defects that random seeds have found.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using replication::Role;

TEST(RegressionTest, ReusedTupleWaitsForAReplicaThatSawThePreviousConnectionClose) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  const Flow& first_flow = sim.ConnectFlow(spec);
  const Network::RuleId partition = sim.CutLinks({kShardA, kShardB}, {kAllShards});
  sim.traffic().ResetFlow(first_flow, Side::kVm);
  sim.RunFor(1ms);
  sim.ApplySwap();
  ASSERT_TRUE(sim.WaitForRole(kShardB, Role::kOwner));
  sim.RunFor(10ms);

  // The session is established on B, and closed on A.
  const Flow& second_flow = sim.ConnectFlow(spec);
  EXPECT_EQ(second_flow.server_receive_count, 0);
  sim.network().RemoveRule(partition);
  ASSERT_TRUE(sim.ProbeFlow(second_flow, Side::kVm));
  ASSERT_TRUE(sim.RunUntil([&] { return second_flow.is_established; }, 1s));

  sim.cluster().CrashNode(kShardB);
  sim.RunFor(sim.cluster().options().shard.slice.nat.timeouts.tcp_closed + 1s);
  EXPECT_TRUE(sim.AuditFlow(second_flow));
}

// Router 0 still routes to the deposed owner, whose session is that of the first connection.
void ExpectDeposedOwnerToRefuseReusedTuple(Duration delay_before_reuse) {
  Options options;
  options.shard.slice.nat.timeouts.tcp_closed = 1s;
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  const Flow& first_flow = sim.ConnectFlow(spec);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  const Network::RuleId edge_cut = sim.CutLinks({Node::Router(0)}, {kAllHosts, kUpstream});
  sim.CutLinks({kShardA, Node::Router(0)}, {kShardB, kShardC, kShardD, Node::Router(1), kStore});
  sim.RunFor(1s);
  sim.traffic().CloseFlow(first_flow, Side::kServer);
  sim.RunFor(delay_before_reuse);
  const Flow& second_flow = sim.ConnectFlow(spec);
  ASSERT_TRUE(second_flow.is_established);
  EXPECT_NE(second_flow.public_endpoint->address, first_flow.public_endpoint.value().address);

  sim.network().RemoveRule(edge_cut);
  sim.CutLinks({Node::Router(1)}, {kAllHosts});
  sim.RunFor(2s);
  EXPECT_FALSE(sim.ProbeFlow(second_flow, Side::kVm));
  sim.network().RemoveAllRules();
  sim.RunFor(options.shard.replication.confirmation_timeout);
  ASSERT_TRUE(sim.AuditFlow(second_flow));

  // After the lease too, the tuple's next connection avoids the draining shard.
  sim.traffic().CloseFlow(second_flow, Side::kServer);
  sim.RunFor(100ms);
  const Flow& third_flow = sim.ConnectFlow(spec);
  EXPECT_NE(third_flow.public_endpoint.value().address, first_flow.public_endpoint->address);
}

TEST(RegressionTest, ReusedTupleLeavesADrainingShardDuringTheDeposedOwnersLease) {
  ExpectDeposedOwnerToRefuseReusedTuple(/*delay_before_reuse=*/100ms);
}

TEST(RegressionTest, TupleThatIsReusedAfterItsCloseNoticeLeavesADrainingShardToo) {
  ExpectDeposedOwnerToRefuseReusedTuple(/*delay_before_reuse=*/3s);
}

void ExpectSessionSurvivesReplayedClose(Duration delay_before_crash) {
  OwnershipScenario sim({.router_count = 1});
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  const Flow& first_flow = sim.ConnectFlow(spec);
  sim.RunFor(100ms);
  std::vector<packet::PacketBuffer> sent_packets;
  const auto copy_packets = [&](const Message& message) {
    const Bytes bytes = GetTunneledPacket(message.datagram);
    if (!bytes.empty()) sent_packets.emplace_back(bytes.begin(), bytes.end());
    return false;
  };
  const auto rule = sim.network().DropMessages({.from = {kAllHosts}, .filter = copy_packets});
  sim.traffic().ResetFlow(first_flow, Side::kVm);
  const Flow& second_flow = sim.ConnectFlow(spec);
  sim.network().RemoveRule(rule);
  sim.RunFor(delay_before_crash);

  // After the drain, a second admission of the SYN would take another slice's address.
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.cluster().CrashNode(kShardA);
  ASSERT_TRUE(sim.WaitUntilHealthy());
  ASSERT_EQ(sent_packets.size(), 3);  // RST, SYN and ACK.
  for (const auto& bytes : sent_packets) sim.cluster().SendFromVm(spec.vm.id, bytes);
  sim.RunFor(sim.cluster().options().shard.slice.nat.timeouts.tcp_closed + 1s);
  EXPECT_TRUE(sim.AuditFlow(second_flow));
}

TEST(RegressionTest, ReplayOfACloseAndTheNextSynDeletesNoSession) {
  // Without a delay, the router's own replay first teaches the new owner the sequence numbers.
  for (const Duration delay : {0ms, 100ms}) ExpectSessionSurvivesReplayedClose(delay);
}

TEST(RegressionTest, LateResetOfAConnectionOnThePreviousHomeClosesNothing) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  const Flow& first_flow = sim.ConnectFlow(spec);
  ASSERT_TRUE(sim.administrator().DrainShard(kShardA).ok());
  sim.traffic().ResetFlow(first_flow, Side::kVm);
  sim.RunFor(100ms);
  const Flow& second_flow = sim.ConnectFlow(spec);
  sim.RunFor(100ms);

  sim.cluster().CrashNode(sim.GetOwner(sim.GetSlice(second_flow).id));
  ASSERT_TRUE(sim.WaitUntilHealthy());
  sim.cluster().SendFromVm(spec.vm.id, packet::BuildPacket({.source = first_flow.key.inside,
                                                            .destination = spec.remote,
                                                            .tcp_flags = packet::tcp::kRst}));
  sim.RunFor(sim.cluster().options().shard.slice.nat.timeouts.tcp_closed + 1s);
  EXPECT_TRUE(sim.AuditFlow(second_flow));
}

TEST(RegressionTest, SessionOutlivesTheClosedTimeoutUntilItsLastFinIsDelivered) {
  Scenario sim;
  const Flow& flow = sim.ConnectFlow({sim.GetVm()});
  sim.traffic().SendFin(flow, Side::kVm);
  sim.RunFor(10ms);
  const auto rule = sim.network().DropMessages({.to = {kAllHosts}});
  sim.traffic().SendFin(flow, Side::kServer);
  sim.RunFor(10ms);
  sim.network().RemoveRule(rule);
  sim.RunFor(sim.cluster().options().shard.slice.nat.timeouts.tcp_closed + 1s);
  EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer));
}

TEST(RegressionTest, DatagramThatWasOvertakenBeforeACrashIsReplayed) {
  for (Duration offset = 0ms; offset < 15ms; offset += 1ms) {  // One heartbeat interval.
    OwnershipScenario sim({.router_count = 1});
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    sim.RunFor(100ms + offset);
    const auto has_packet = [](const Message& message) {
      return !GetTunneledPacket(message.datagram).empty();
    };
    const auto rule = sim.network().ImpairMessages(
        {.from = {kAllRouters}, .to = {kShardA}, .filter = has_packet}, {.delay = 3ms});
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(200us);
    sim.network().RemoveRule(rule);
    ASSERT_TRUE(sim.ProbeFlow(flow, Side::kServer));
    sim.RunFor(2ms);
    sim.cluster().CrashNode(kShardA);
    sim.RunFor(100ms);
    EXPECT_EQ(flow.undelivered_count, 0) << FormatDuration(offset);
  }
}

TEST(RegressionTest, CrashOfTheNewOwnerAtAnyStepOfAHandoffStallsBriefly) {
  for (Duration offset = 0us; offset < 1500us; offset += 100us) {
    SCOPED_TRACE(FormatDuration(offset));
    OwnershipScenario sim;
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
    ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
    sim.RunFor(offset);
    sim.cluster().CrashNode(kShardB);
    EXPECT_TRUE(sim.ProbeFlow(flow, Side::kServer, 100ms));
  }
}

}  // namespace
}  // namespace shardnat::sim
