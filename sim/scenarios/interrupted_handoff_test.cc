// One shard of a handoff is cut from all other shards before the handoff completes.

#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice = OwnershipScenario::kSlice;

struct InterruptedHandoff {
  std::string name;
  Node isolated_shard;
  bool has_short_timers = false;
};

class InterruptedHandoffTest : public testing::TestWithParam<InterruptedHandoff> {};

TEST_P(InterruptedHandoffTest, SynAckInFlightArrives) {
  for (Duration offset = 0us; offset <= 400us; offset += 50us) {
    SCOPED_TRACE(FormatDuration(offset));
    Options options;
    if (GetParam().has_short_timers) UseShortTimers(options);
    OwnershipScenario sim(options);
    const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
    ASSERT_TRUE(sim.RunUntil([&] { return flow.public_endpoint.has_value(); }, 100ms, 10us));
    ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
    sim.RunFor(offset);
    sim.CutLinks({GetParam().isolated_shard}, {kAllShards});
    EXPECT_TRUE(sim.RunUntil([&] { return flow.is_established; }, 1s));
    EXPECT_TRUE(sim.RunUntil([&] { return sim.GetSlice(kSlice).epoch > 1; }, 1s));
  }
}

INSTANTIATE_TEST_SUITE_P(, InterruptedHandoffTest,
                         testing::Values(InterruptedHandoff{"Owner", kShardA, false},
                                         InterruptedHandoff{"Buddy", kShardB, false},
                                         InterruptedHandoff{"OwnerShortTimers", kShardA, true},
                                         InterruptedHandoff{"BuddyShortTimers", kShardB, true}),
                         [](const auto& test) { return test.param.name; });

TEST_P(InterruptedHandoffTest, OneWayCutLosesNoPacketOfEstablishedFlows) {
  using enum packet::Protocol;
  const Node shard = GetParam().isolated_shard;
  for (const Selector& cut : {Selector{{shard}, {kAllShards}}, Selector{{kAllShards}, {shard}}}) {
    for (Duration offset = 0us; offset <= 600us; offset += 100us) {
      SCOPED_TRACE(ToString(cut.from.front()) + " " + FormatDuration(offset));
      Options options;
      if (GetParam().has_short_timers) UseShortTimers(options);
      OwnershipScenario sim(options);
      for (const auto protocol : {kTcp, kUdp, kIcmp}) sim.ConnectFlow(sim.MakeFlowSpec(protocol));
      ASSERT_TRUE(sim.administrator().EvacuateShard(kShardA).ok());
      sim.ScheduleAfter(offset, [&] { sim.network().DropMessages(cut); });
      for (Duration interval = 50us; interval < 50ms; interval += interval / 4) {
        for (const Flow& flow : sim.traffic().flows()) {
          for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
        }
        sim.RunFor(interval);
      }
      sim.RunFor(500ms);
      EXPECT_LT(sim.GetMaxPacketDelay(0), 500ms);
    }
  }
}

}  // namespace
}  // namespace shardnat::sim
