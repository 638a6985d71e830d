// The port of a session that was past its timeout when a replica was replaced is freed before that
// replica's lease ends. So the replica must not translate an ICMP error for the session.

#include "packet/responses.h"
#include "sim/scenarios/lease_scenario.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

TEST(StaleIcmpErrorTest, ErrorAboutAReusedPortDoesNotReachItsPreviousVm) {
  LeaseScenario sim(MakeLongLeaseOptions(/*port_count=*/1));
  FlowSpec old_spec{sim.GetVm(1, 0), packet::Protocol::kUdp, {}, 5000};
  FlowSpec new_spec{sim.GetVm(2, 1), packet::Protocol::kUdp, {}, 6000};
  uint32_t server = 0;
  do {
    old_spec.remote = new_spec.remote = {GetServerAddress(server++), 443};
  } while (sim.GetHomeSlice(old_spec) != kSlice || sim.GetHomeSlice(new_spec) != kSlice);
  const RawFlow old_flow(sim, old_spec);
  sim.cluster().CrashNode(kShardB);
  sim.RunFor(10s);
  ASSERT_EQ(sim.cluster().ListSessions(kShardA, kSlice).at(0).state, "dormant");

  const Node buddy = sim.GetBuddy(kSlice);
  sim.CutLinks({buddy, Node::Router(0)},
               {kShardA, buddy == kShardC ? kShardD : kShardC, Node::Router(1), kStore});
  ASSERT_TRUE(sim.WaitUntilReplaced(buddy));
  sim.RunFor(kLongLease - 5s);
  RawFlow new_flow(sim, new_spec);
  ASSERT_EQ(new_flow.GetPublicEndpoint(), old_flow.GetPublicEndpoint());
  ASSERT_TRUE(sim.cluster().GetReplicaStatus(buddy, kSlice)->may_translate);

  sim.cluster().CrashNode(Node::Router(1));  // Only the router on the side of `buddy` remains.
  sim.RunFor(1s);
  const packet::PacketBuffer cause = packet::BuildPacket({.protocol = packet::Protocol::kUdp,
                                                          .source = new_flow.GetPublicEndpoint(),
                                                          .destination = new_spec.remote});
  packet::ResponseBuffer buffer;
  const Bytes error = packet::BuildIcmpError(
      packet::ParsePacket(cause), packet::IcmpError::kTtlExceeded, new_spec.remote.address, buffer);
  new_flow.SendPacket(Side::kServer, {error.begin(), error.end()});
  for (const RawPacket& received : CollectRawPackets(sim)) EXPECT_NE(received.vm, old_spec.vm.id);
}

}  // namespace
}  // namespace shardnat::sim
