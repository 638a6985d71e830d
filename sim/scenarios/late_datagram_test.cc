// A datagram that the underlay delays for longer than the port quarantine reaches no other flow.
// A reply has no send time until a shard has translated it: see docs/guarantees.md.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

void ExpectLateDatagramIsDropped(Side sender, Node from, Node to) {
  Options options{.router_count = 1};
  UseShortTimers(options);
  SetPortCount(options, 1);
  OwnershipScenario sim(options);
  const FlowSpec spec = sim.MakeFlowSpec(packet::Protocol::kUdp);
  const Flow& old_flow = sim.ConnectFlow(spec);
  const auto is_first_packet = [count = 0](const Message& message) mutable {
    return !GetTunneledPacket(message.datagram).empty() && ++count == 1;
  };
  const Network::RuleId delay =
      sim.network().HoldMessages({.from = {from}, .to = {to}, .filter = is_first_packet});
  sim.traffic().SendPacket(old_flow, sender);
  ASSERT_TRUE(sim.WaitForMatch(delay));
  sim.RunFor(20s);

  const Flow& new_flow = sim.ConnectFlow(spec);
  ASSERT_EQ(new_flow.public_endpoint, old_flow.public_endpoint);
  const auto count_arrivals = [&] {
    return old_flow.vm_receive_count + old_flow.server_receive_count + new_flow.vm_receive_count +
           new_flow.server_receive_count;
  };
  const int arrival_count = count_arrivals();
  sim.network().RemoveRule(delay);
  sim.RunFor(1s);
  EXPECT_EQ(count_arrivals(), arrival_count);
}

TEST(LateDatagramTest, FromHostToRouter) {
  ExpectLateDatagramIsDropped(Side::kVm, kAllHosts, kAllRouters);
}
TEST(LateDatagramTest, FromRouterToShard) {
  ExpectLateDatagramIsDropped(Side::kVm, kAllRouters, kAllShards);
}
TEST(LateDatagramTest, ReplyFromShardToHost) {
  ExpectLateDatagramIsDropped(Side::kServer, kAllShards, kAllHosts);
}

}  // namespace
}  // namespace shardnat::sim
