// Nodes that all lose their CPUs for most of each second, so that every next hop seems dead.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kPeriod = 1s;
constexpr Duration kStallDuration = 600ms;
constexpr Duration kSendInterval = 20ms;
constexpr int kCrashPeriod = 4;
constexpr int kPeriodCount = 12;
constexpr int kFlowCount = 32;

struct StallPlan {
  std::string name;
  bool stalls_hosts = false;  // Whether hosts stall too.
  Duration phase_step{};      // The stalls of each node begin this much after the previous node's.
};

class StalledNodesTest : public ::testing::TestWithParam<StallPlan> {
 protected:
  StalledNodesTest() {
    for (int index = 0; index < kFlowCount; ++index) {
      sim_.ConnectFlow({.vm = sim_.GetVm(1 + index % 2, index / 2 % 2),
                        .protocol = index / 4 % 2 ? packet::Protocol::kUdp : packet::Protocol::kTcp,
                        .remote = {GetServerAddress(index), 443}});
    }
  }

  void ScheduleStalls() {
    Duration phase{};
    for (const Node node : sim_.cluster().GetNodes()) {
      if (kAllHosts.Includes(node) && !GetParam().stalls_hosts) continue;
      phase += GetParam().phase_step;
      for (int period = 0; period < kPeriodCount; ++period) {
        const Duration start = phase + period * kPeriod;
        sim_.ScheduleAfter(start, [this, node] { sim_.cluster().PauseNode(node); });
        sim_.ScheduleAfter(start + kStallDuration,
                           [this, node] { sim_.cluster().ResumeNode(node); });
      }
    }
  }

  // Sends on every flow in both directions.
  void SendPackets(Duration duration) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(kSendInterval)) {
      for (const Flow& flow : sim_.traffic().flows()) {
        for (const Side side : {Side::kVm, Side::kServer}) {
          sim_.traffic().SendPacket(flow, side, flow.index % 3 == 0 ? 1'000 : 8);
        }
      }
    }
  }

  int CountLostPackets(Time start, Time end) {
    return std::ranges::count_if(sim_.traffic().packets(), [&](const SentPacket& packet) {
      return packet.send_time >= start && packet.send_time < end && packet.delivery_time == kNever;
    });
  }

  Scenario sim_;
};

TEST_P(StalledNodesTest, LosePacketsOnlyAroundACrashAndBreakNoFlow) {
  ScheduleStalls();
  SendPackets(kCrashPeriod * kPeriod + 100ms);
  EXPECT_EQ(sim_.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
  const Time crash_time = sim_.now();
  sim_.cluster().CrashNode(Node::Shard(0));
  SendPackets((kPeriodCount - kCrashPeriod) * kPeriod);
  ASSERT_TRUE(sim_.WaitUntilHealthy(30s));

  // A packet can reach its maximum age while it waits for both a stall and the takeover.
  EXPECT_EQ(CountLostPackets(Time::min(), crash_time - kPeriod), 0);
  EXPECT_EQ(CountLostPackets(crash_time + 2 * kPeriod, kNever), 0);
  for (const Flow& flow : sim_.traffic().flows())
    EXPECT_TRUE(sim_.AuditFlow(flow)) << ToString(flow);
}

INSTANTIATE_TEST_SUITE_P(Plans, StalledNodesTest,
                         ::testing::Values(StallPlan{"AllNodes", true},
                                           StallPlan{"AllNodesOutOfPhase", true, 10ms},
                                           StallPlan{"RoutersAndShards", false},
                                           StallPlan{"RoutersAndShardsOutOfPhase", false, 10ms}),
                         [](const auto& info) { return info.param.name; });

}  // namespace
}  // namespace shardnat::sim
