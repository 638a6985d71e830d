#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

TEST(RoutedReachabilityTest, PacketsOfAVmKeepItsSessionWhileItsHostGetsNoQuery) {
  Options options;
  UseShortTimers(options);
  Scenario sim(options);
  const Flow& flow = sim.ConnectFlow({sim.GetVm(), packet::Protocol::kUdp});
  sim.network().DropMessages({.from = {kAllShards}, .to = {kAllHosts}});
  for (int count = 0; count < 20; ++count) {
    const auto has_ended = [&] {
      const SliceId slice = sim.GetSlice(flow).id;
      return sim.cluster().ListSessions(sim.GetOwner(slice), slice).empty();
    };
    ASSERT_FALSE(sim.RunUntil(has_ended, options.shard.slice.nat.timeouts.udp / 2, 10ms));
    ASSERT_TRUE(sim.ProbeFlow(flow, Side::kVm));
  }
}

}  // namespace
}  // namespace shardnat::sim
