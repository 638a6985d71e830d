// The links from one router to all shards suddenly get a round trip of over a second.

#include "sim/delivery_checker.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

class SuddenDelayScenario : public Scenario {
 public:
  explicit SuddenDelayScenario(uint64_t seed)
      : Scenario({.seed = seed, .shard_count = 3, .host_count = 4}) {
    RunFor(1s);
    OpenFlows(200ms);
  }

  Network::RuleId DelayLinks() {
    return network().ImpairMessages({{Node::Router(0)}, {kAllShards}, /*both_ways=*/true},
                                    {.delay = 500ms, .jitter = 200ms});
  }

  // Each UDP flow sends a small packet and a larger one.
  void OpenFlows(Duration duration) {
    for (const Time end = now() + duration; now() < end; RunFor(5ms)) {
      const auto index = static_cast<int>(traffic().flows().size());
      const Flow& flow = traffic().OpenFlow({GetVm(1 + index % 2, index / 2 % 4),
                                             packet::Protocol::kUdp,
                                             {GetServerAddress(index), 443}});
      traffic().SendPacket(flow, Side::kVm, /*payload_size=*/600);
    }
  }
};

TEST(SuddenDelayTest, SlowLinksBetweenOneRouterAndTheShardsLoseNoFirstPacket) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SuddenDelayScenario sim(seed);
    const Network::RuleId rule = sim.DelayLinks();
    sim.OpenFlows(5s);
    sim.network().RemoveRule(rule);
    sim.OpenFlows(2s);
    sim.RunFor(2s);
    EXPECT_EQ(CountUndeliveredFirstPackets(sim.traffic()), 0) << "seed " << seed;
  }
}

// After a stall, a node finds its fast links down for a moment, and only its slow links up.
TEST(SuddenDelayTest, BriefStallOfAnyNodeMovesNoPacketToTheSlowLinks) {
  for (const Node node : {Node::Shard(0), Node::Router(0), Node::Router(1)}) {
    for (uint64_t seed = 1; seed <= 3; ++seed) {
      SuddenDelayScenario sim(seed);
      sim.DelayLinks();
      for (const Duration stall : {50ms, 80ms, 160ms}) {
        sim.OpenFlows(3s);
        sim.cluster().PauseNode(node);
        sim.OpenFlows(stall);
        sim.cluster().ResumeNode(node);
      }
      sim.OpenFlows(1s);
      sim.RunFor(2s);
      EXPECT_EQ(CountUndeliveredFirstPackets(sim.traffic()), 0)
          << ToString(node) << ", seed " << seed;
    }
  }
}

}  // namespace
}  // namespace shardnat::sim
