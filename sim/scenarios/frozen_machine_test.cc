// A machine that freezes with its XDP program, and then gets the datagrams that were queued for it.
// Its clock keeps running.

#include <tuple>

#include "sim/delivery_checker.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

using packet::Protocol;

constexpr Duration kStep = 20ms;

class FrozenMachineTest : public testing::TestWithParam<std::tuple<Node, Duration>> {
 protected:
  // Ports are reused by other tenants within the longer freezes.
  static Options GetOptions() {
    Options options;
    UseShortTimers(options);
    SetPortCount(options, 32);
    return options;
  }

  // Each step uses the lasting flows, and opens a flow that expires after one reply.
  void RunTraffic(Duration duration) {
    for (int step = 0; step < duration / kStep; ++step) {
      for (const Flow* flow : lasting_flows_) {
        for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(*flow, side);
      }
      const Flow* flow =
          step % 5 != 0
              ? nullptr
              : &sim_.traffic().OpenFlow(sim_.PlaceOnSlice(
                    {sim_.GetVm(1 + step % 2), Protocol::kUdp}, OwnershipScenario::kSlice));
      sim_.RunFor(kStep);
      if (flow != nullptr) sim_.traffic().SendPacket(*flow, Side::kServer);
    }
  }

  OwnershipScenario sim_{GetOptions()};
  std::vector<const Flow*> lasting_flows_;
};

// The scenario's checkers also see each packet that leaves the resumed machine.
TEST_P(FrozenMachineTest, BreaksNoFlowAndMisdeliversNoQueuedPacket) {
  const auto [node, duration] = GetParam();
  for (int index = 0; index < 8; ++index) {
    const Protocol protocol = index < 4 ? Protocol::kTcp : Protocol::kUdp;
    lasting_flows_.push_back(&sim_.ConnectFlow(sim_.MakeFlowSpec(protocol, index % 2)));
  }
  RunTraffic(500ms);

  sim_.cluster().PauseNode(node);
  const Network::RuleId queue = sim_.network().HoldMessages({.to = {node}});
  // That rule leaves the border router's traffic alone, which a router's XDP program then forwards.
  RunTraffic(duration);
  ASSERT_GT(sim_.network().GetMatchCount(queue), 0);
  for (const Flow* flow : lasting_flows_) EXPECT_TRUE(sim_.AuditFlow(*flow)) << ToString(*flow);
  sim_.network().RemoveRule(queue);
  sim_.network().RemoveAllRules();
  sim_.cluster().ResumeNode(node);
  RunTraffic(3s);

  for (const Flow* flow : lasting_flows_) EXPECT_TRUE(sim_.AuditFlow(*flow)) << ToString(*flow);
  EXPECT_TRUE(sim_.WaitUntilHealthy());
  DeliveryChecker(sim_, sim_.traffic(), 0s).CheckRefusalsPerFlow(sim_.cluster().refused_flows());
}

INSTANTIATE_TEST_SUITE_P(OwnerBuddyAndRouter, FrozenMachineTest,
                         testing::Combine(testing::Values(kShardA, kShardB, Node::Router(0)),
                                          testing::Values(100ms, 700ms, 2s, 8s)));

// A first packet waits in a router, while the owner gets the host's copy and then crashes.
TEST(QueuedPacketTest, RefusalCountsAtMostOnceAfterAFreeze) {
  OwnershipScenario sim;
  Network& network = sim.network();
  sim.administrator().SetTenantSettings(TenantId{1}, {.session_cap = 1});
  sim.RunFor(1s);
  Node router;
  const auto record_router = [&](const Message& message) {
    if (!GetTunneledPacket(message.datagram).empty()) router = message.to;
    return false;
  };
  const Network::RuleId observer =
      network.DropMessages({.from = {kAllHosts}, .to = {kAllRouters}, .filter = record_router});
  EXPECT_TRUE(sim.ConnectFlow(sim.MakeFlowSpec()).is_established);
  network.RemoveRule(observer);

  sim.cluster().PauseNode(router);
  network.HoldMessages({.to = {router}});
  sim.traffic().OpenFlow(sim.MakeFlowSpec(Protocol::kUdp));
  sim.RunFor(1s);
  EXPECT_EQ(sim.cluster().refused_flows().size(), 0);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(5s);

  network.RemoveAllRules();
  sim.cluster().ResumeNode(router);
  sim.RunFor(3s);
  EXPECT_LE(sim.cluster().refused_flows().size(), 1);
}

}  // namespace
}  // namespace shardnat::sim
