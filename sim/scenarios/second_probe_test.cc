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

}  // namespace
}  // namespace shardnat::sim
