// One tenant's flood must cost no other tenant a packet.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

TEST(FloodIsolationTest, OverloadedRouterDropsOnlyTheFloodingTenantsPackets) {
  constexpr int kTenantCount = 64;
  // The router runs one iteration, of 64 datagrams, in each millisecond.
  constexpr Duration kRunDuration = 5us;
  constexpr int kFloodPacketsPerMs = 70;
  constexpr size_t kFloodPayloadSize = 1'300;
  constexpr int kQuietIntervalMs = 16;
  Scenario sim({.router_count = 1, .host_count = 1, .tenant_count = kTenantCount});
  for (int tenant = 1; tenant <= kTenantCount; ++tenant) {
    sim.ConnectFlow({.vm = sim.GetVm(tenant), .protocol = packet::Protocol::kUdp});
  }
  const std::deque<Flow>& flows = sim.traffic().flows();
  for (int elapsed_ms = 0; elapsed_ms < 2'000; ++elapsed_ms) {
    for (int count = 0; count < kFloodPacketsPerMs; ++count) {
      sim.traffic().SendPacket(flows[0], Side::kVm, kFloodPayloadSize);
    }
    for (size_t index = 1 + elapsed_ms % kQuietIntervalMs; index < flows.size();
         index += kQuietIntervalMs) {
      sim.traffic().SendPacket(flows[index], Side::kVm);
    }
    sim.cluster().PauseNode(Node::Router(0));
    sim.RunFor(1ms - kRunDuration);
    sim.cluster().ResumeNode(Node::Router(0));
    sim.RunFor(kRunDuration);
  }
  sim.RunFor(1s);

  EXPECT_GT(flows[0].undelivered_count, 1'000) << "the flood has not overloaded the router";
  for (size_t index = 1; index < flows.size(); ++index) {
    EXPECT_EQ(flows[index].undelivered_count, 0) << ToString(flows[index]);
  }
}

}  // namespace
}  // namespace shardnat::sim
