// What an overloaded router counts as refused connections.

#include <gtest/gtest.h>

#include "router/testing/test_fabric.h"

namespace shardnat::router {
namespace {

TEST(RouterRefusalCountTest, CountsEachConnectionWhoseFirstSynWasShedOnce) {
  constexpr uint32_t kSynsPerStep = 25;
  constexpr uint32_t kStepCount = 1300;
  constexpr uint32_t kRetransmissionStepCount = 500;
  TestFabric fabric;
  for (int router = 0; router < TestFabric::kRouterCount; ++router) {
    fabric.network.SetInputState(TestFabric::GetEndpoint(wire::PeerKind::kRouter, router),
                                 InputState::kBacklogged);
  }
  // The servers never answer, so the VM repeats the SYNs that passed before the overload.
  const auto send_syns = [&](uint32_t step, uint16_t transmission_index) {
    for (uint32_t index = 0; index < kSynsPerStep; ++index) {
      const packet::PacketBuffer syn = packet::BuildPacket({.source = kTestInside,
                                                            .destination = kTestServer,
                                                            .tcp_flags = packet::tcp::kSyn,
                                                            .sequence = step * kSynsPerStep + index,
                                                            .ip_id = transmission_index});
      fabric.hosts[0]->ReceiveFromVm(fabric.network.GetTime(), kTestVm, std::array{Bytes(syn)});
    }
  };
  for (uint32_t step = 0; step < kStepCount; ++step) {
    send_syns(step, 0);
    if (step >= kRetransmissionStepCount) send_syns(step - kRetransmissionStepCount, 1);
    fabric.network.RunFor(1ms);
  }

  fabric.network.RunFor(10ms);

  const uint64_t lost_first_syn_count =
      kStepCount * kSynsPerStep - std::ranges::count_if(fabric.internet.packets, [](Bytes syn) {
        return packet::ParsePacket(syn).GetIpId() == 0;
      });
  ASSERT_EQ(fabric.hosts[0]->GetStatus().drops.at("vm_rate_limited"), 0);
  EXPECT_GT(lost_first_syn_count, 0);
  EXPECT_GT(fabric.GetRouterDropCount("router_overload_repeated_syn"), 0);
  EXPECT_EQ(fabric.GetRouterDropCount("router_overload_syn"), lost_first_syn_count);
}

}  // namespace
}  // namespace shardnat::router
