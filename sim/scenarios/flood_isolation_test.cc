// One tenant's flood must cost no other tenant a packet.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

// Workers translate ICMP, so a flood of echo replies competes with every tenant's first packets.
TEST(FloodIsolationTest, FloodOfAWorkerDropsOnlyTheFloodingTenantsPackets) {
  constexpr int kTenantCount = 64;
  constexpr int kFloodPacketsPerMs = 200;
  constexpr int kQuietIntervalMs = 16;
  Scenario sim({.router_count = 1, .host_count = 1, .tenant_count = kTenantCount});
  for (int tenant = 1; tenant <= kTenantCount; ++tenant) {
    sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(tenant), packet::Protocol::kIcmp}, SliceId{0}));
  }
  const std::deque<Flow>& flows = sim.traffic().flows();
  for (int elapsed_ms = 0; elapsed_ms < 400; ++elapsed_ms) {
    for (int count = 0; count < kFloodPacketsPerMs; ++count) {
      sim.traffic().SendPacket(flows[0], Side::kServer);
    }
    for (size_t index = 1 + elapsed_ms % kQuietIntervalMs; index < flows.size();
         index += kQuietIntervalMs) {
      for (const Side side : {Side::kVm, Side::kServer})
        sim.traffic().SendPacket(flows[index], side);
    }
    sim.RunFor(1ms);
  }
  sim.RunFor(1s);

  EXPECT_GT(sim.cluster().GetCounter(kAllShards, "shard.dropped.worker_rate_limit"), 1'000);
  for (size_t index = 1; index < flows.size(); ++index) {
    EXPECT_EQ(flows[index].undelivered_count, 0) << ToString(flows[index]);
  }
}

}  // namespace
}  // namespace shardnat::sim
