// Closes that only a connection's second probe can reveal.

#include "sim/scenarios/ownership_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

TEST(SecondProbeTest, FollowsTheDeposedOwnersLease) {
  Options options;
  nat::Settings& nat = options.shard.slice.nat;
  nat.first_probe_delay = nat.second_probe_delay = 1s;
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(options.shard.replication.lease - 1s);
  DropResetsOfVms(sim);
  flow.ExchangePacket(
      Side::kVm, {.tcp_flags = packet::tcp::kRst | packet::tcp::kAck, .sequence = 1, .ack = 1});
  sim.RunFor(nat.timeouts.tcp_closed + 5s);
  EXPECT_TRUE(sim.cluster().ListSessions(kShardB, OwnershipScenario::kSlice).empty());
}

// The first probe overtakes a RST that the owner cannot verify, because it follows unacked data.
size_t CountSessionsAfterDelayedReset(bool has_handoff) {
  Options options;
  options.shard.slice.nat.timeouts.tcp_closed = 400ms;
  options.shard.slice.nat.second_probe_delay = 5s;
  OwnershipScenario sim(options);
  sim.RunFor(options.shard.replication.lease);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = 1, .ack = 1, .payload = "x"}));
  const Network::RuleId delay =
      sim.network().ImpairMessages({{kShardA}, {kAllHosts}}, {.delay = 500ms});
  flow.ExchangePacket(Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 2});
  sim.network().RemoveRule(delay);
  sim.RunFor(1s);
  if (has_handoff) {
    EXPECT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
  }
  sim.RunFor(30s);
  constexpr SliceId kSlice = OwnershipScenario::kSlice;
  return sim.cluster().ListSessions(sim.GetOwner(kSlice), kSlice).size();
}

TEST(SecondProbeTest, SurvivesAHandoff) {
  EXPECT_EQ(CountSessionsAfterDelayedReset(/*has_handoff=*/false), 0);
  EXPECT_EQ(CountSessionsAfterDelayedReset(/*has_handoff=*/true), 0);
}

// The VM's last ACK crosses two segments, and a RST follows them before the VM sends another ACK.
size_t CountSessionsAfterCrossedAck(bool is_reordered) {
  OwnershipScenario sim;
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  for (const uint32_t sequence : {is_reordered ? 2U : 1U, is_reordered ? 1U : 2U}) {
    EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.sequence = sequence, .ack = 1, .payload = "x"}));
  }
  EXPECT_TRUE(flow.IsTranslated(Side::kVm, {.sequence = 1, .ack = 1}));
  EXPECT_TRUE(flow.IsTranslated(Side::kServer, {.tcp_flags = packet::tcp::kRst, .sequence = 3}));
  const nat::Settings& nat = sim.cluster().options().shard.slice.nat;
  sim.RunFor(nat.second_probe_delay + nat.timeouts.tcp_closed + 5s);
  return sim.cluster().ListSessions(kShardA, OwnershipScenario::kSlice).size();
}

TEST(SecondProbeTest, RevealsAResetAfterReorderedDataAndACrossedAck) {
  EXPECT_EQ(CountSessionsAfterCrossedAck(/*is_reordered=*/false), 0);
  EXPECT_EQ(CountSessionsAfterCrossedAck(/*is_reordered=*/true), 0);
}

// The VM aborts a connection just before a repeated probe arrives, whose answer overtakes the RST.
bool IsOvertakenResetDelivered(Duration closed_timeout) {
  using packet::tcp::kRst;
  Options options;
  options.shard.slice.nat.timeouts.tcp_closed = closed_timeout;
  options.shard.slice.nat.first_probe_delay = 200ms;
  OwnershipScenario sim(options);
  FlowSpec spec = sim.MakeFlowSpec();
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  // The owner cannot verify this RST, so it sends probes.
  flow.ExchangePacket(Side::kServer, {.tcp_flags = kRst, .sequence = 100});
  sim.RunFor(600ms);
  const auto is_probe = [](const Message& message) {
    return packet::IsIcmpError(packet::ParsePacket(GetTunneledPacket(message.datagram)),
                               packet::IcmpError::kReachabilityQuery);
  };
  const auto is_reset = [](const Message& message) {
    return packet::ParsePacket(GetTunneledPacket(message.datagram)).HasTcpFlag(kRst);
  };
  const Network::RuleId rule = sim.network().HoldMessages({.to = {kAllHosts}, .filter = is_probe});
  EXPECT_TRUE(sim.WaitForMatch(rule));
  sim.network().ImpairMessages({.from = {kAllHosts}, .filter = is_reset}, {.delay = 2ms});
  sim.network().RemoveRule(rule);
  return flow.IsTranslated(Side::kVm,
                           {.tcp_flags = kRst | packet::tcp::kAck, .sequence = 1, .ack = 1});
}

TEST(SecondProbeTest, ResetThatTheAnswerOvertakesIsDelivered) {
  EXPECT_TRUE(IsOvertakenResetDelivered(/*closed_timeout=*/10s));
  EXPECT_TRUE(IsOvertakenResetDelivered(/*closed_timeout=*/300ms));
}

}  // namespace
}  // namespace shardnat::sim
