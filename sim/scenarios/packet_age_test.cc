// The bounds on a packet's age and copies. TransitChecker reports each violation.

#include "sim/repeated_pauses.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kMaxPacketAge = wire::LinkSettings().max_packet_age;

TEST(PacketAgeTest, RepeatedPausesOfEveryShardMakeNoOldPacketAndFewCopies) {
  for (const uint64_t seed : {1, 2, 3}) {
    Scenario sim({.seed = seed, .max_clock_drift = 0.02});
    for (uint32_t index = 0; index < 16; ++index) {
      sim.ConnectFlow({sim.GetVm(), packet::Protocol::kUdp, {GetServerAddress(index), 443}});
    }
    const auto stop_pauses = StartRepeatedPauses(sim, 70ms, 110ms, 20ms);
    for (const Time end = sim.now() + 10s; sim.now() < end; sim.RunFor(20ms)) {
      for (const Flow& flow : sim.traffic().flows()) {
        for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
      }
    }
    stop_pauses();
    ASSERT_TRUE(sim.WaitUntilHealthy());
    // Without a lookup, only a router and a relaying buddy retain the original.
    EXPECT_GE(sim.cluster().transit_checker().GetMaxDepartureCount(), 2);
    EXPECT_LE(sim.cluster().transit_checker().GetMaxDepartureCount(), 3);
    for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

// The buddy relays through the router, whose report of the lost owner it has not received.
TEST(PacketAgeTest, FrameThatReturnsFromTheRouterWaitsAndMakesFewCopies) {
  OwnershipScenario sim({.router_count = 1});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  sim.HoldStoreWrites(kShardB);
  sim.HoldFrames(Node::Router(0), kShardB, wire::FrameType::kStateChunk);
  sim.cluster().CrashNode(kShardA);
  sim.RunFor(150ms);
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(10ms);
  ASSERT_EQ(sim.cluster().GetCounter(kShardB, "shard.frames_relayed"), 1);
  sim.cluster().PauseNode(kShardB);
  sim.RunFor(100ms);
  sim.network().RemoveAllRules();
  sim.cluster().ResumeNode(kShardB);
  sim.RunFor(1s);
  EXPECT_EQ(flow.vm_receive_count, 1);
  EXPECT_LE(sim.cluster().transit_checker().GetMaxDepartureCount(), 3);
}

// The owner's last heartbeat reaches the second router late, so the buddy gets the first router's
// copy before it expects a takeover.
TEST(PacketAgeTest, CrashThatNodesDetectAtDifferentTimesLosesNoCopy) {
  for (const bool is_buddy_late : {false, true}) {
    OwnershipScenario sim({.has_process_heartbeat = false});
    for (int count = 0; count < 16; ++count) {
      sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp, count % 2));
    }
    std::vector late_nodes{Node::Router(1)};
    if (is_buddy_late) late_nodes.push_back(kShardB);
    for (int step = 0; step < 8; ++step) {
      sim.network().ImpairMessages({{kShardA}, late_nodes}, {.delay = 5ms});
      sim.RunFor(15ms);
    }
    sim.cluster().CrashNode(kShardA);
    for (const Flow& flow : sim.traffic().flows()) {
      for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
    }
    sim.RunFor(1s);
    for (const Flow& flow : sim.traffic().flows()) {
      EXPECT_EQ(flow.undelivered_count, 0) << ToString(flow) << ", " << is_buddy_late;
    }
  }
}

// The copies' lookups go to a previous holder whose link the router has not yet declared down, as
// they can between the workers of one crashed shard.
TEST(PacketAgeTest, CopyIsNotSentToAShardThatHasFallenSilent) {
  OwnershipScenario sim;
  for (int count = 0; count < 16; ++count) {
    sim.ConnectFlow(
        sim.PlaceOnSlice({sim.GetVm(1 + count % 2, count / 2 % 2),
                          packet::Protocol::kUdp,
                          {GetServerAddress(count), static_cast<uint16_t>(1000 + count)}},
                         SliceId{2}));
  }
  ASSERT_TRUE(sim.administrator().DrainShard(kShardC).ok());
  sim.RunFor(1s);
  sim.cluster().CrashNode(kShardA);
  for (const Flow& flow : sim.traffic().flows()) sim.traffic().SendPacket(flow, Side::kVm);
  sim.RunFor(20ms);
  sim.cluster().CrashNode(kShardC);
  sim.RunFor(1s);
  ASSERT_GT(sim.cluster().GetCounter(kAllRouters, "router.link.frames_replayed"), 0);
  for (const Flow& flow : sim.traffic().flows()) {
    EXPECT_EQ(flow.undelivered_count, 0) << ToString(flow);
  }
}

// Returns whether a reply arrives that waits for `stall` in the router's socket and then as long in
// the host's.
bool IsDeliveredAfterTwoStalls(Duration stall) {
  Options options{.router_count = 1, .host_count = 1, .max_clock_drift = 0.02};
  options.shard.link.host_heartbeat.miss_count = 20;  // Keeps the stalled host's link up.
  OwnershipScenario sim(options);
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  const Network::RuleId rule = sim.network().HoldMessages({{kUpstream}, {Node::Router(0)}});
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(stall);
  sim.cluster().PauseNode(Node::Host(0));
  sim.network().RemoveRule(rule);
  sim.RunFor(stall);
  sim.cluster().ResumeNode(Node::Host(0));
  sim.RunFor(10ms);
  return flow.vm_receive_count > 0;
}

TEST(PacketAgeTest, DelaysOfAllHopsCountOnceTowardsOneBound) {
  EXPECT_TRUE(IsDeliveredAfterTwoStalls(kMaxPacketAge * 44 / 100));
  EXPECT_FALSE(IsDeliveredAfterTwoStalls(kMaxPacketAge * 52 / 100));
}

TEST(PacketAgeTest, HoldOnTheBuddyCountsTowardsTheSameBound) {
  OwnershipScenario sim({.router_count = 1});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp));
  const Network::RuleId takeover = sim.HoldStoreWrites(sim.GetBuddy(OwnershipScenario::kSlice));
  const Network::RuleId uplink = sim.network().HoldMessages({{kUpstream}, {Node::Router(0)}});
  sim.cluster().CrashNode(kShardA);
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(kMaxPacketAge * 6 / 10);
  sim.network().RemoveRule(uplink);
  sim.RunFor(kMaxPacketAge * 6 / 10);
  sim.network().RemoveRule(takeover);
  sim.RunFor(kMaxPacketAge);
  EXPECT_EQ(flow.vm_receive_count, 0);
  EXPECT_TRUE(sim.AuditFlow(flow));
}

}  // namespace
}  // namespace shardnat::sim
