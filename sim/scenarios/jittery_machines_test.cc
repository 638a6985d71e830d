// Machines that lose their CPUs for a part of each period, as under a hypervisor's steal time.

#include "sim/draw.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kPeriod = 100ms;
constexpr Duration kStallDuration = 20ms;

class JitteryMachinesTest : public testing::Test {
 protected:
  JitteryMachinesTest() {
    for (uint32_t index = 0; index < 16; ++index) {
      sim_.ConnectFlow(
          {sim_.GetVm(1, index % 2), packet::Protocol::kTcp, {GetServerAddress(index), 443}});
    }
  }

  // The machine's XDP program stalls too.
  void ScheduleStalls(Node node, Duration duration) {
    const Duration phase = DrawDuration(sim_.random(), 0s, kPeriod);
    for (Duration delay = phase; delay < duration; delay += kPeriod) {
      sim_.ScheduleAfter(delay, [this, node] {
        sim_.cluster().PauseNode(node);
        const Network::RuleId rule = sim_.network().HoldMessages({.to = {node}});
        sim_.ScheduleAfter(kStallDuration, [this, node, rule] {
          sim_.network().RemoveRule(rule);
          sim_.cluster().ResumeNode(node);
        });
      });
    }
  }
  void SendPackets(Duration duration) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(2ms)) {
      for (const Flow& flow : sim_.traffic().flows()) {
        for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(flow, side);
      }
    }
  }
  uint64_t CountCopies() {
    return sim_.cluster().GetCounter(kAllRouters, "router.frames_replayed") +
           sim_.cluster().GetCounter(kAllHosts, "host.link.frames_replayed");
  }

  OwnershipScenario sim_;
};

TEST_F(JitteryMachinesTest, FewPacketsAreReplayedAndNoSliceMoves) {
  for (const Node node : sim_.cluster().GetNodes()) ScheduleStalls(node, 5s);
  SendPackets(5s);
  sim_.RunFor(1s);
  EXPECT_LT(CountCopies(), sim_.traffic().packets().size() / 100);
  EXPECT_LT(sim_.GetMaxPacketDelay(0), 5 * kStallDuration);
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.handoff"), 0);
}

TEST_F(JitteryMachinesTest, QuietPathRegainsItsShortTimeout) {
  ScheduleStalls(kShardA, 1s);
  SendPackets(4s);
  const size_t first_packet = sim_.traffic().packets().size();
  sim_.cluster().CrashNode(kShardA);
  SendPackets(100ms);
  EXPECT_LT(sim_.GetMaxPacketDelay(first_packet), 10ms);
}

TEST(JitteryPathTest, StallsAreExpectedForAHealthPeriod) {
  Options options{.router_count = 1};
  options.shard.link.health_period = 4s;
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec());
  for (int count = 0; count < 5; ++count) {
    const Network::RuleId rule = sim.network().HoldMessages({.to = {kShardA}});
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(kStallDuration);
    sim.network().RemoveRule(rule);
    sim.RunFor(1500ms);
  }
  // Only the second stall shows that they recur.
  EXPECT_LE(sim.cluster().GetCounter(kAllRouters, "router.next_hop_failures"), 2);
}

}  // namespace
}  // namespace shardnat::sim
