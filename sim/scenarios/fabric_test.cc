// What failures cost in delay, loss and duplicates, with a packet every millisecond each way.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};
constexpr Node kOwner = Node::Shard(0);

class FabricScenario : public Scenario {
 public:
  struct Outcome {
    int lost_count = 0;
    Duration max_delay{};
  };

  // Opens one flow on kSlice from each VM.
  explicit FabricScenario(const Options& options = {}) : Scenario(options) {
    for (int host = 0; host < options.host_count; ++host) {
      for (int tenant = 1; tenant <= options.tenant_count; ++tenant) {
        EXPECT_TRUE(ConnectFlow(PlaceOnSlice({GetVm(tenant, host)}, kSlice)).is_established);
      }
    }
    RunFor(1s);  // A buddy is slower to take over just after an epoch has begun.
    SendTraffic(50ms);
  }

  void SendTraffic(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      RunFor(1ms);
      for (const Flow& flow : traffic().flows()) {
        if (!flow.is_established) continue;
        traffic().SendPacket(flow, Side::kServer);
        traffic().SendPacket(flow, Side::kVm);
      }
    }
  }

  // Covers the packets sent since the last call.
  Outcome TakeOutcome() {
    RunFor(500ms);
    Outcome outcome;
    for (; next_packet_ < traffic().packets().size(); ++next_packet_) {
      const SentPacket& packet = traffic().packets()[next_packet_];
      if (packet.delivery_time == kNever) {
        ++outcome.lost_count;
      } else {
        outcome.max_delay = std::max(outcome.max_delay, packet.delivery_time - packet.send_time);
      }
    }
    return outcome;
  }

  // Returns the outcome of the traffic that follows a recovery period.
  Outcome MeasureAfter(Duration recovery_time) {
    SendTraffic(recovery_time);
    next_packet_ = traffic().packets().size();
    SendTraffic(200ms);
    return TakeOutcome();
  }

 private:
  size_t next_packet_ = 0;
};

TEST(FabricTest, OwnerCrashAtAnyPointOfAPacketsPathLosesNothing) {
  for (Duration offset = 0us; offset <= 500us; offset += 50us) {
    FabricScenario sim;
    sim.RunFor(offset);
    sim.cluster().CrashNode(kOwner);
    sim.SendTraffic(200ms);
    const auto outcome = sim.TakeOutcome();
    EXPECT_EQ(outcome.lost_count, 0) << FormatDuration(offset);
    EXPECT_LT(ToMilliseconds(outcome.max_delay), 70) << FormatDuration(offset);
  }
}

TEST(FabricTest, OwnerPauseOfAnyLengthLosesNothing) {
  for (const PausePoint point :
       {PausePoint::kBetweenIterations, PausePoint::kAfterClockRead, PausePoint::kBeforeSend}) {
    for (const Duration length : {30ms, 55ms, 60ms, 62ms, 65ms, 100ms, 400ms, 1500ms}) {
      FabricScenario sim;
      sim.cluster().PauseNode(kOwner, point);
      sim.SendTraffic(length);
      sim.cluster().ResumeNode(kOwner);
      sim.SendTraffic(200ms);
      const auto outcome = sim.TakeOutcome();
      EXPECT_EQ(outcome.lost_count, 0) << FormatDuration(length);
      EXPECT_LT(ToMilliseconds(outcome.max_delay), 70) << FormatDuration(length);
    }
  }
}

TEST(FabricTest, FloodDuringATakeoverDisplacesNoPacketOfAnotherTenant) {
  constexpr int kFloodFlowCount = 100;
  for (const Side sender : {Side::kVm, Side::kServer}) {
    Scenario sim({.shard = {.hold_queue_bytes = 100'000}});
    const Flow& quiet_flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(2)}, kSlice));
    for (int index = 0; index < kFloodFlowCount; ++index) {
      const FlowSpec spec{.vm = sim.GetVm(1), .remote = {GetServerAddress(index * 100), 443}};
      ASSERT_TRUE(sim.ConnectFlow(sim.PlaceOnSlice(spec, kSlice)).is_established);
    }
    sim.RunFor(1s);
    const auto slow_store = sim.HoldStoreWrites(sim.GetBuddy(kSlice));
    sim.cluster().CrashNode(kOwner);
    sim.RunFor(200ms);
    for (int count = 0; count < 20 * kFloodFlowCount; ++count) {
      sim.traffic().SendPacket(sim.traffic().flows()[1 + count % kFloodFlowCount], sender);
    }
    // Only first packets wait for the takeover.
    const FlowSpec flood_spec = sim.PlaceOnSlice({sim.GetVm(1)}, kSlice);
    for (int count = 0; count < 20 * kFloodFlowCount; ++count) sim.traffic().OpenFlow(flood_spec);
    sim.RunFor(10ms);
    const Flow& new_flow = sim.traffic().OpenFlow(sim.PlaceOnSlice({sim.GetVm(2)}, kSlice));
    for (int count = 0; count < 10; ++count) sim.traffic().SendPacket(quiet_flow, sender, 1000);
    sim.RunFor(10ms);
    sim.network().RemoveRule(slow_store);
    sim.RunFor(500ms);
    EXPECT_GT(sim.cluster().GetCounter(kAllShards, "shard.dropped.hold_queue_full"), 0);
    EXPECT_EQ(quiet_flow.undelivered_count, 0);
    EXPECT_TRUE(new_flow.is_established);
  }
}

TEST(FabricTest, OwnerRestartWithinTheTimeoutLosesNothing) {
  FabricScenario sim;
  sim.cluster().CrashNode(kOwner);
  sim.SendTraffic(10ms);
  sim.cluster().StartNode(kOwner);
  sim.SendTraffic(200ms);
  EXPECT_EQ(sim.TakeOutcome().lost_count, 0);
}

TEST(FabricTest, OwnerCrashBehindARelayingBuddyLosesNothing) {
  FabricScenario sim;
  sim.CutLinks({kOwner}, {Node::Router(0)});
  EXPECT_EQ(sim.MeasureAfter(100ms).lost_count, 0);
  EXPECT_GT(sim.cluster().GetCounter(sim.GetBuddy(kSlice), "shard.fast_outbound_translated"), 0);
  const FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(1, 0)}, kSlice);
  EXPECT_TRUE(sim.ConnectFlow(spec).is_established);
  EXPECT_GT(sim.cluster().GetCounter(kAllShards, "shard.frames_relayed"), 0);
  const Flow& flow = sim.traffic().OpenFlow(spec);
  sim.cluster().CrashNode(kOwner);
  sim.SendTraffic(200ms);
  EXPECT_EQ(sim.TakeOutcome().lost_count, 0);
  EXPECT_TRUE(flow.is_established);
}

TEST(FabricTest, OneCutLinkIsBypassedWithoutATakeover) {
  for (const Node node : {kOwner, Node::Host(0), kUpstream, Node::Router(2)}) {
    for (const Node router : {Node::Router(0), Node::Router(1)}) {
      for (const Selector& cut : {Selector{{node}, {router}}, Selector{{router}, {node}},
                                  Selector{{node}, {router}, true}}) {
        SCOPED_TRACE(ToString(cut.from[0]) + (cut.both_ways ? " <-> " : " -> ") +
                     ToString(cut.to[0]));
        FabricScenario sim({.router_count = 3});
        sim.network().DropMessages(cut);
        EXPECT_EQ(sim.MeasureAfter(310ms).lost_count, 0);
        sim.network().RemoveAllRules();
        EXPECT_EQ(sim.MeasureAfter(0ms).lost_count, 0);
        EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1);
      }
    }
  }
}

TEST(FabricTest, OwnerCutFromEveryRouterIsReplacedWithoutLoss) {
  for (const Selector& cut : {Selector{{kOwner}, {kAllRouters}}, Selector{{kAllRouters}, {kOwner}},
                              Selector{{kOwner}, {kAllRouters}, true}}) {
    for (uint64_t seed = 1; seed <= 15; ++seed) {
      FabricScenario sim({.seed = seed});
      // Only one router hears the owner just before the cut, so the other detects it sooner.
      sim.RunFor(seed * 3ms);
      sim.traffic().SendPacket(sim.traffic().flows().front(), Side::kVm);
      sim.RunFor(1ms);
      sim.network().DropMessages(cut);
      sim.SendTraffic(200ms);
      const auto outcome = sim.TakeOutcome();
      EXPECT_EQ(outcome.lost_count, 0) << "seed " << seed;
      EXPECT_LT(ToMilliseconds(outcome.max_delay), 90) << "seed " << seed;
      EXPECT_NE(sim.GetOwner(kSlice), kOwner);
    }
  }
}

TEST(FabricTest, RouterCutFromEveryShardIsAvoided) {
  FabricScenario sim;
  sim.CutLinks({Node::Router(0)}, {kAllShards});
  EXPECT_EQ(sim.MeasureAfter(70ms).lost_count, 0);
  EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1);
}

TEST(FabricTest, RouterCutFromEveryShardAtAnyPhaseLosesNothing) {
  for (const Node router : {Node::Router(0), Node::Router(1)}) {
    for (Duration offset = 0us; offset < 2ms; offset += 250us) {
      FabricScenario sim;
      sim.RunFor(offset);
      sim.CutLinks({router}, {kAllShards});
      sim.SendTraffic(500ms);
      EXPECT_EQ(sim.TakeOutcome().lost_count, 0)
          << ToString(router) << " at " << FormatDuration(offset);
    }
  }
}

TEST(FabricTest, RoutersCutFromBothReplicasLoseNothing) {
  for (const int router_count : {2, 3}) {
    FabricScenario sim({.router_count = router_count});
    for (int index = 0; index < router_count - 1; ++index) {
      sim.CutLinks({Node::Router(index)}, {kOwner, sim.GetBuddy(kSlice)});
    }
    sim.RunFor((router_count - 2) * 200ms);  // A packet has only one detour.
    sim.SendTraffic(1s);
    EXPECT_EQ(sim.TakeOutcome().lost_count, 0) << router_count << " routers";
  }
}

TEST(FabricTest, RouterThatStartsCutFromBothReplicasAndItsPeerIsAvoided) {
  FabricScenario sim;
  sim.RunFor(10ms);  // No packet is in the router.
  sim.cluster().CrashNode(Node::Router(0));
  sim.CutLinks({Node::Router(0)}, {kOwner, sim.GetBuddy(kSlice), Node::Router(1)});
  sim.RunFor(1s);
  sim.cluster().StartNode(Node::Router(0));
  sim.SendTraffic(2s);
  EXPECT_EQ(sim.TakeOutcome().lost_count, 0);
  EXPECT_EQ(sim.cluster().GetCounter(kAllRouters, "router.dropped.no_route"), 0);
}

TEST(FabricTest, RouterCrashAtAnyPhaseLeavesAGapUnder50Ms) {
  for (Duration offset = 0ms; offset < 30ms; offset += 3ms) {
    FabricScenario sim;
    sim.SendTraffic(offset);
    const Time crash_time = sim.now();
    sim.cluster().CrashNode(Node::Router(0));
    sim.SendTraffic(100ms);
    EXPECT_LT(ToMilliseconds(sim.TakeOutcome().max_delay), 45) << FormatDuration(offset);
    for (const SentPacket& packet : sim.traffic().packets()) {
      if (packet.delivery_time != kNever) continue;
      ASSERT_EQ(packet.sender, Side::kServer);
      ASSERT_LT(packet.send_time, crash_time + 45ms);
    }
  }
}

TEST(FabricTest, RouterWithoutAWorkerIsLeftBeforeTheNextFailure) {
  for (const bool is_paused : {true, false}) {
    FabricScenario sim;
    if (is_paused) {
      sim.cluster().PauseNode(Node::Router(0));
    } else {
      sim.cluster().KillProcess(Node::Router(0));
    }
    EXPECT_EQ(sim.MeasureAfter(600ms).lost_count, 0);
    sim.cluster().CrashNode(kOwner);
    EXPECT_EQ(sim.MeasureAfter(0ms).lost_count, 0);
  }
}

TEST(FabricTest, OutageOfEveryRouterCausesNoTakeover) {
  FabricScenario sim;
  const std::array routers = {Node::Router(0), Node::Router(1)};
  for (const Duration length : {50ms, 200ms, 2000ms}) {
    for (const Node router : routers) sim.cluster().PauseNode(router);
    sim.SendTraffic(length);
    for (const Node router : routers) sim.cluster().ResumeNode(router);
    EXPECT_EQ(sim.MeasureAfter(200ms).lost_count, 0);

    for (const Node router : routers) sim.cluster().CrashNode(router);
    sim.SendTraffic(length);
    for (const Node router : routers) sim.cluster().StartNode(router);
    EXPECT_EQ(sim.MeasureAfter(500ms).lost_count, 0);
  }
  EXPECT_EQ(sim.cluster().GetCounter(kAllShards, "shard.takeover"), 0);
}

TEST(FabricTest, LossyOrSlowOwnerIsReplaced) {
  for (const Impairment impairment :
       {Impairment{.loss_probability = 0.05}, Impairment{.loss_probability = 0.5},
        Impairment{.delay = 200ms}}) {
    FabricScenario sim;
    sim.network().ImpairMessages({.from = {kOwner}, .both_ways = true}, impairment);
    const auto outcome = sim.MeasureAfter(3s);
    EXPECT_EQ(outcome.lost_count, 0);
    EXPECT_LT(ToMilliseconds(outcome.max_delay), 10);
    EXPECT_NE(sim.GetOwner(kSlice), kOwner);
  }
}

TEST(FabricTest, OwnerThatLosesOnlyPacketsIsReplaced) {
  FabricScenario sim;
  const auto has_packet = [](const Message& message) {
    return !GetTunneledPacket(message.datagram).empty();
  };
  sim.network().ImpairMessages({.to = {kOwner}, .filter = has_packet}, {.loss_probability = 0.05});
  EXPECT_EQ(sim.MeasureAfter(1s).lost_count, 0);
  EXPECT_TRUE(sim.RunUntil([&] { return sim.GetOwner(kSlice) != kOwner; }, 2s));
}

TEST(FabricTest, LossyRouterIsAvoidedWithoutATakeover) {
  FabricScenario sim;
  sim.network().ImpairMessages({.from = {Node::Router(0)}, .both_ways = true},
                               {.loss_probability = 0.2});
  EXPECT_EQ(sim.MeasureAfter(3s).lost_count, 0);
  EXPECT_EQ(sim.GetSlice(kSlice).epoch, 1);
}

}  // namespace
}  // namespace shardnat::sim
