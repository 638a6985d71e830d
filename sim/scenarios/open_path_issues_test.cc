// Known issues. Each test fails once its issue is fixed.

#include <gtest/gtest-spi.h>

#include "packet/fragmenter.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};

TEST(OpenPathIssuesTest, PlannedHandoffKeepsAnIncompleteFragmentedPacket) {
  Scenario sim;
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kUdp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const auto is_delivered = [&](uint16_t ip_id, const std::function<void()>& between_fragments) {
    std::vector<packet::PacketBuffer> fragments;
    packet::SplitIntoFragments(
        flow.BuildPacket(
            Side::kServer,
            {.payload = std::string(2000, 'x'), .ip_id = ip_id, .dont_fragment = false}),
        1400, [&](Bytes bytes) { fragments.emplace_back(bytes.begin(), bytes.end()); });
    flow.SendPacket(Side::kServer, fragments.at(0));
    sim.RunFor(10ms);
    between_fragments();
    sim.RunFor(500ms);
    flow.SendPacket(Side::kServer, fragments.at(1));
    return !CollectRawPackets(sim).empty();
  };
  ASSERT_TRUE(is_delivered(1, [] {}));
  const Node owner = sim.GetOwner(kSlice);
  const bool survives_handoff =
      is_delivered(2, [&] { ASSERT_TRUE(sim.administrator().EvacuateShard(owner).ok()); });
  ASSERT_NE(sim.GetOwner(kSlice), owner);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(survives_handoff), "survives_handoff");
}

TEST(OpenPathIssuesTest, SlowRouterIsAvoidedWhileAnotherSliceHasNoHealthyPath) {
  constexpr Duration kDelay = 200ms;
  const auto count_slow_packets = [&](bool has_second_fault) {
    Scenario sim({.host_count = 2});
    const std::vector slow_shards = {sim.GetOwner(kSlice), sim.GetBuddy(kSlice)};
    SliceId slice = kSlice;
    while (std::ranges::count(slow_shards, sim.GetOwner(slice)) != 0) {
      slice = static_cast<SliceId>(ToNumber(slice) + 1);
    }
    const Flow& flow =
        sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(), packet::Protocol::kUdp}, slice));
    // Without the store, no slice leaves the slow shards.
    sim.network().DropMessages({.from = {kAllShards}, .to = {kStore}, .both_ways = true});
    if (has_second_fault)
      sim.network().ImpairMessages({{kAllRouters}, slow_shards}, {.delay = kDelay});
    sim.network().ImpairMessages({{kAllHosts}, {Node::Router(0)}}, {.delay = kDelay});
    sim.RunFor(5s);
    const Time start = sim.now();
    for (; sim.now() < start + 1s; sim.RunFor(10ms)) sim.traffic().SendPacket(flow, Side::kVm);
    sim.RunFor(1s);
    return std::ranges::count_if(sim.traffic().packets(), [&](const SentPacket& packet) {
      return packet.send_time >= start && packet.delivery_time >= packet.send_time + kDelay;
    });
  };
  ASSERT_EQ(count_slow_packets(false), 0);
  const auto slow_count = count_slow_packets(true);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(slow_count, 0), "slow_count");
}

}  // namespace
}  // namespace shardnat::sim
