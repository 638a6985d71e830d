// The bounds on a packet's age and copies. TransitChecker reports each violation.

#include "sim/repeated_pauses.h"
#include "sim/scenarios/ownership_scenario.h"

namespace shardnat::sim {
namespace {

constexpr Duration kMaxPacketAge = wire::LinkSettings().max_packet_age;

TEST(PacketAgeTest, RepeatedPausesOfEveryShardMakeNoOldPacketAndFewCopies) {
  // Repeated pauses lengthen a worker's heartbeat timeout, which only the longer ones exceed.
  constexpr Duration kLongPause = 250ms;
  for (const auto& [seed, min_pause] : std::initializer_list<std::pair<uint64_t, Duration>>{
           {1, 70ms}, {2, 70ms}, {3, 70ms}, {1, kLongPause}, {2, kLongPause}, {3, kLongPause}}) {
    Scenario sim({.seed = seed, .max_clock_drift = 0.02});
    for (uint32_t index = 0; index < 16; ++index) {
      // Only the pings wait for a worker, and so have copies.
      const auto protocol = index % 2 == 0 ? packet::Protocol::kUdp : packet::Protocol::kIcmp;
      sim.ConnectFlow({sim.GetVm(), protocol, {GetServerAddress(index), 443}});
    }
    const auto stop_pauses = StartRepeatedPauses(sim, min_pause, min_pause + 40ms, 20ms);
    for (const Time end = sim.now() + 10s; sim.now() < end; sim.RunFor(20ms)) {
      for (const Flow& flow : sim.traffic().flows()) {
        for (const Side side : {Side::kVm, Side::kServer}) sim.traffic().SendPacket(flow, side);
      }
    }
    stop_pauses();
    ASSERT_TRUE(sim.WaitUntilHealthy());
    EXPECT_GT(sim.cluster().GetCounter(kAllRouters, "router.next_hop_failures"),
              min_pause == kLongPause ? 100 : 0);
    // Without a lookup, only a router and a relaying buddy retain the original.
    EXPECT_GE(sim.cluster().transit_checker().GetMaxDepartureCount(), 2);
    EXPECT_LE(sim.cluster().transit_checker().GetMaxDepartureCount(), 3);
    for (const Flow& flow : sim.traffic().flows()) EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

TEST(PacketAgeTest, PauseOfABuddyThatHoldsAPacketMakesFewCopies) {
  OwnershipScenario sim({.router_count = 1});
  const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kIcmp));
  sim.cluster().CrashNode(kShardA);
  sim.HoldStoreWrites(kShardB);
  sim.RunFor(150ms);
  sim.traffic().SendPacket(flow, Side::kServer);
  sim.RunFor(10ms);
  ASSERT_EQ(flow.vm_receive_count, 0);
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
  for (const auto& [is_buddy_late, has_reply] :
       {std::pair{false, false}, {false, true}, {true, false}, {true, true}}) {
    SCOPED_TRACE(has_reply ? "with a reply" : "without a reply");
    OwnershipScenario sim;
    for (int count = 0; count < 16; ++count) {
      const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kUdp, count % 2));
      if (has_reply) sim.traffic().SendPacket(flow, Side::kServer);
    }
    // With the 120 ms below, the flows are 1 s old: the manual's limit for a flow without a reply.
    if (!has_reply) sim.RunFor(880ms);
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
  ASSERT_GT(sim.cluster().GetCounter(kAllRouters, "router.frames_replayed"), 0);
  for (const Flow& flow : sim.traffic().flows()) {
    EXPECT_EQ(flow.undelivered_count, 0) << ToString(flow);
  }
}

// Deliveries wait in the agent's socket only if they arrive by an interface without the programs.
void PauseAgentThatGetsDeliveries(Scenario& sim) {
  sim.cluster().GetWorker(Node::Host(0)).SetKernel(nullptr);
  sim.cluster().PauseNode(Node::Host(0));
}

class SocketWaitTest : public testing::Test {
 protected:
  // Whether a reply arrives that waits for all shards and then for its host. Each pause lasts the
  // given percentage of the maximum age.
  static bool IsDeliveredAfterPauses(int shard_percentage, int host_percentage) {
    Scenario sim;
    const Duration max_age = sim.cluster().options().shard.link.max_packet_age;
    // The fast path leaves ICMP to the worker.
    const Flow& flow = sim.ConnectFlow({sim.GetVm(), packet::Protocol::kIcmp});
    std::vector<Node> shards = sim.cluster().GetNodes();
    std::erase_if(shards, [](Node node) { return !kAllShards.Includes(node); });
    for (const Node shard : shards) sim.cluster().PauseNode(shard);
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(max_age * shard_percentage / 100);
    PauseAgentThatGetsDeliveries(sim);
    for (const Node shard : shards) sim.cluster().ResumeNode(shard);
    sim.RunFor(max_age * host_percentage / 100);
    sim.cluster().ResumeNode(Node::Host(0));
    sim.RunFor(max_age);
    return flow.vm_receive_count == 1;
  }
};

TEST_F(SocketWaitTest, PausesBelowTheBoundLoseNoPacket) {
  EXPECT_TRUE(IsDeliveredAfterPauses(0, 80));
  EXPECT_TRUE(IsDeliveredAfterPauses(80, 0));
  EXPECT_TRUE(IsDeliveredAfterPauses(44, 44));
}

TEST_F(SocketWaitTest, PausesOfTwoNodesAddUp) {
  EXPECT_FALSE(IsDeliveredAfterPauses(52, 52));
  EXPECT_FALSE(IsDeliveredAfterPauses(105, 0));
}

TEST(PacketAgeTest, HoldOnTheBuddyCountsTowardsTheSameBound) {
  for (const int percentage : {40, 60}) {
    OwnershipScenario sim({.router_count = 1});
    const Flow& flow = sim.ConnectFlow(sim.MakeFlowSpec(packet::Protocol::kIcmp));
    const Network::RuleId takeover = sim.HoldStoreWrites(kShardB);
    sim.cluster().CrashNode(kShardA);
    sim.traffic().SendPacket(flow, Side::kServer);
    sim.RunFor(kMaxPacketAge * percentage / 100);
    PauseAgentThatGetsDeliveries(sim);
    sim.network().RemoveRule(takeover);
    sim.RunFor(kMaxPacketAge * percentage / 100);
    sim.cluster().ResumeNode(Node::Host(0));
    sim.RunFor(kMaxPacketAge);
    EXPECT_EQ(flow.vm_receive_count, percentage < 50 ? 1 : 0);
    EXPECT_TRUE(sim.AuditFlow(flow));
  }
}

// The number of sessions that remain of a first packet whose commit takes `commit_delay`.
size_t CountSessionsAfterRefusal(Duration commit_delay) {
  OwnershipScenario sim({.shard_count = 2});
  const Network::RuleId held_records = sim.network().HoldMessages(
      SelectStreamItems(kShardA, kShardB, replication::ItemKind::kRecord));
  const Flow& flow = sim.traffic().OpenFlow(sim.MakeFlowSpec());
  sim.RunFor(commit_delay);
  sim.network().RemoveRule(held_records);
  sim.RunFor(3s);
  EXPECT_FALSE(flow.public_endpoint);
  EXPECT_EQ(sim.cluster().GetCounter(kShardA, "shard.refused.buddy_unreachable"), 1);
  return sim.cluster().ListSessions(kShardA, OwnershipScenario::kSlice).size();
}

TEST(PacketAgeTest, FirstPacketThatIsRefusedAtItsCommitLeavesNoSession) {
  const Duration timeout = Options().shard.slice.first_packet_timeout;
  EXPECT_EQ(CountSessionsAfterRefusal(timeout + 10ms), 0);
  const size_t session_count = CountSessionsAfterRefusal(timeout - 10ms);
  EXPECT_EQ(session_count, 0);
}

}  // namespace
}  // namespace shardnat::sim
