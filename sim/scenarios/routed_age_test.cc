// On the routed data path, a packet's waits in all sockets count once towards one bound.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

// The parameter is Options::uses_xdp.
class RoutedAgeTest : public testing::TestWithParam<bool> {
 protected:
  // Whether a reply arrives that waits for all shards and then for its host. Each pause lasts the
  // given percentage of the maximum age.
  static bool IsDeliveredAfterPauses(int shard_percentage, int host_percentage) {
    Scenario sim({.uses_xdp = GetParam()});
    const Duration max_age = sim.cluster().options().shard.link.max_packet_age;
    // The fast path leaves ICMP to the worker.
    const Flow& flow = sim.ConnectFlow({sim.GetVm(), packet::Protocol::kIcmp});
    std::vector<Node> shards = sim.cluster().GetNodes();
    std::erase_if(shards, [](Node node) { return !kAllShards.Includes(node); });
    for (const Node shard : shards) sim.cluster().PauseNode(shard);
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(max_age * shard_percentage / 100);
    sim.cluster().PauseNode(Node::Host(0));
    for (const Node shard : shards) sim.cluster().ResumeNode(shard);
    sim.RunFor(max_age * host_percentage / 100);
    sim.cluster().ResumeNode(Node::Host(0));
    sim.RunFor(max_age);
    return flow.vm_receive_count == 1;
  }
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutXdp, RoutedAgeTest, testing::Bool());

TEST_P(RoutedAgeTest, PausesBelowTheBoundLoseNoPacket) {
  EXPECT_TRUE(IsDeliveredAfterPauses(0, 80));
  EXPECT_TRUE(IsDeliveredAfterPauses(80, 0));
  EXPECT_TRUE(IsDeliveredAfterPauses(44, 44));
}

TEST_P(RoutedAgeTest, PausesOfTwoNodesAddUp) {
  EXPECT_FALSE(IsDeliveredAfterPauses(52, 52));
  EXPECT_FALSE(IsDeliveredAfterPauses(105, 0));
}

}  // namespace
}  // namespace shardnat::sim
