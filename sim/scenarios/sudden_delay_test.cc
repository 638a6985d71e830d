// The links from one router to all shards suddenly get a round trip of over a second.

#include "sim/delivery_checker.h"
#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

TEST(SuddenDelayTest, SlowLinksBetweenOneRouterAndTheShardsLoseNoFirstPacket) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    Scenario sim({.seed = seed, .shard_count = 3, .host_count = 4});
    sim.RunFor(1s);
    uint32_t flow_count = 0;
    const auto open_flows = [&](Duration duration) {
      for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(5ms), ++flow_count) {
        const Flow& flow =
            sim.traffic().OpenFlow({sim.GetVm(1 + flow_count % 2, flow_count / 2 % 4),
                                    packet::Protocol::kUdp,
                                    {GetServerAddress(flow_count), 443}});
        sim.traffic().SendPacket(flow, Side::kVm, /*payload_size=*/600);
      }
    };
    open_flows(200ms);
    const Network::RuleId rule = sim.network().ImpairMessages(
        {{Node::Router(0)}, {kAllShards}, /*both_ways=*/true}, {.delay = 500ms, .jitter = 200ms});
    open_flows(5s);
    sim.network().RemoveRule(rule);
    open_flows(2s);
    sim.RunFor(2s);
    EXPECT_EQ(CountUndeliveredFirstPackets(sim.traffic()), 0) << "seed " << seed;
  }
}

}  // namespace
}  // namespace shardnat::sim
