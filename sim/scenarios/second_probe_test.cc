// A close that only a deposed owner can have translated, just before the end of its lease.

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

}  // namespace
}  // namespace shardnat::sim
