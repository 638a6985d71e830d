// Each shard's network interface carries its own slices, but not those of a failed shard as well.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr int kSlicesPerShard = 4;

Options MakeOptions(int shard_count, int shards_per_machine) {
  return {.shard_count = shard_count,
          .slices_per_shard = kSlicesPerShard,
          .shards_per_failure_domain = shards_per_machine,
          .bucket_count = 1021};
}

class SaturatedNetworkScenario : public Scenario {
 public:
  // The load of a shard is about 6 MB/s, in both directions together. A failure domain is one
  // machine, whose interface carries `bytes_per_second`.
  SaturatedNetworkScenario(const Options& options, int bytes_per_second, Duration queue_time)
      : Scenario(options), slice_count_(options.shard_count * kSlicesPerShard) {
    EXPECT_EQ(CountAdmittedFlows(4 * slice_count_), 4 * slice_count_);
    std::map<int, std::vector<Node>> machines;
    for (int shard = 0; shard < options.shard_count; ++shard) {
      machines[shard / options.shards_per_failure_domain].push_back(Node::Shard(shard));
    }
    for (const auto& [index, shards] : machines) {
      network().LimitRate({.from = shards, .both_ways = true, .channel = Channel::kDatagram},
                          {.service_time = 1us,
                           .max_queue_length = static_cast<int>(queue_time / 1us),
                           .byte_time = Duration(1s) / bytes_per_second});
    }
  }

  // Opens `flow_count` flows on the slices in turn.
  int CountAdmittedFlows(int flow_count) {
    int admitted_count = 0;
    for (int index = 0; index < flow_count; ++index) {
      const auto slice = static_cast<SliceId>(index % slice_count_);
      admitted_count += ConnectFlow(PlaceOnSlice({GetVm(1, index % 2)}, slice)).is_established;
    }
    return admitted_count;
  }

  // Sends 750 packets a second to each slice. Returns how many are lost, except in the last 200 ms.
  int64_t CountLostPackets(Duration duration) {
    const size_t first_id = traffic().packets().size();
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (int count = 0; count < slice_count_ * 3 / 8; ++count) {
        const Flow& flow = traffic().flows()[next_flow_index_++ % (4 * slice_count_)];
        for (const Side side : {Side::kServer, Side::kVm}) traffic().SendPacket(flow, side, 1200);
      }
      for (int count = 0; count < extra_packet_rate_ / 1000; ++count) {
        traffic().SendPacket(traffic().flows().front(), count % 2 == 0 ? Side::kServer : Side::kVm,
                             1200);
      }
      RunShortFlows();
      RunFor(1ms);
    }
    const std::deque<SentPacket>& packets = traffic().packets();
    const Time end_time = packets.back().send_time - 200ms;
    return std::count_if(packets.begin() + static_cast<ptrdiff_t>(first_id), packets.end(),
                         [&](const SentPacket& packet) {
                           return std::cmp_less(packet.flow->index, 4 * slice_count_) &&
                                  packet.send_time < end_time && packet.delivery_time == kNever;
                         });
  }

  int CountDisplacedSlices() const {
    int count = 0;
    for (int index = 0; index < slice_count_; ++index) {
      const store::SliceRecord record = GetSlice(static_cast<SliceId>(index));
      count += record.owner.shard != record.native_shard;
    }
    return count;
  }

  uint64_t GetCount(const std::string& name) {
    return cluster().GetCounter(kAllShards, "shard." + name);
  }
  uint64_t CountOwnerChanges() { return GetCount("takeover") + GetCount("handoff"); }

  // CountLostPackets() sends these to slice 0 in addition.
  void SetExtraPacketRate(int packets_per_second) { extra_packet_rate_ = packets_per_second; }
  // It also opens these, which send 10 large packets if they are admitted within 500 ms.
  void SetNewFlowRate(int flows_per_second) { new_flow_rate_ = flows_per_second; }

 private:
  void RunShortFlows() {
    for (due_flow_count_ += new_flow_rate_ / 1000.0; due_flow_count_ >= 1; --due_flow_count_) {
      const auto slice = static_cast<SliceId>(traffic().flows().size() % slice_count_);
      opening_flows_.push_back(&traffic().OpenFlow(PlaceOnSlice({GetVm(2)}, slice)));
    }
    std::erase_if(opening_flows_, [&](const Flow* flow) {
      if (!flow->is_established) return now() > flow->start_time + 500ms;
      for (int count = 0; count < 10; ++count) traffic().SendPacket(*flow, Side::kServer, 1200);
      return true;
    });
  }

  const int slice_count_;
  size_t next_flow_index_ = 0;
  int extra_packet_rate_ = 0;
  int new_flow_rate_ = 0;
  double due_flow_count_ = 0;
  std::vector<const Flow*> opening_flows_;
};

void ExpectRecoveryAfterTheShardReturns(int bytes_per_second, Duration queue_time,
                                        Duration recovery_time = 2s) {
  Options options = MakeOptions(/*shard_count=*/4, /*shards_per_machine=*/1);
  options.shard.replication.spread_buddies = false;  // So that the loss saturates a shard.
  SaturatedNetworkScenario sim(options, bytes_per_second, queue_time);
  EXPECT_EQ(sim.CountLostPackets(500ms), 0);
  sim.cluster().CrashNode(Node::Shard(1));
  EXPECT_GT(sim.CountLostPackets(4s), 1000);
  sim.cluster().StartNode(Node::Shard(1));
  sim.CountLostPackets(recovery_time);
  EXPECT_EQ(sim.CountLostPackets(5s), 0);
  EXPECT_EQ(sim.CountDisplacedSlices(), 0);
}

TEST(SaturatedNetworkTest, LossEndsAfterTheShardReturns) {
  ExpectRecoveryAfterTheShardReturns(8'500'000, 50ms);
}

TEST(SaturatedNetworkTest, LossEndsAfterTheShardReturnsWithShortQueues) {
  ExpectRecoveryAfterTheShardReturns(9'000'000, 5ms);
}

// The round trip exceeds `ack_timeout`, also to the shard that returns.
TEST(SaturatedNetworkTest, LossEndsAfterTheShardReturnsWithLongQueues) {
  ExpectRecoveryAfterTheShardReturns(8'500'000, 200ms, /*recovery_time=*/4s);
}

// At the lower rate every survivor is saturated, so no move can help.
TEST(SaturatedNetworkTest, SlicesStayOnSurvivorsThatCannotCarryTheLoad) {
  for (const int bytes_per_second : {12'000'000, 7'000'000}) {
    SCOPED_TRACE(bytes_per_second);
    SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/4, /*shards_per_machine=*/1),
                                 bytes_per_second, 50ms);
    EXPECT_EQ(sim.CountLostPackets(500ms), 0);
    sim.cluster().CrashNode(Node::Shard(1));
    sim.CountLostPackets(2s);
    const uint64_t failover_count = sim.CountOwnerChanges();
    EXPECT_EQ(sim.CountLostPackets(8s) > 1000, bytes_per_second == 7'000'000);
    EXPECT_EQ(sim.CountOwnerChanges(), failover_count);
  }
}

TEST(SaturatedNetworkTest, SliceThatSaturatesAnyShardStopsMoving) {
  SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/4, /*shards_per_machine=*/1), 9'000'000,
                               5ms);
  sim.SetExtraPacketRate(4000);
  sim.CountLostPackets(12s);
  const uint64_t change_count = sim.CountOwnerChanges();
  EXPECT_GT(sim.CountLostPackets(6s), 1000);
  EXPECT_EQ(sim.CountOwnerChanges(), change_count);
  sim.SetExtraPacketRate(0);
  sim.CountLostPackets(1s);
  EXPECT_EQ(sim.CountLostPackets(1s), 0);
}

// The new flows alone would fill the links, and the established ones need half.
TEST(SaturatedNetworkTest, NewFlowsGiveWayToEstablishedOnes) {
  SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/4, /*shards_per_machine=*/1), 12'000'000,
                               20ms);
  sim.SetNewFlowRate(3000);
  sim.CountLostPackets(3s);
  EXPECT_LT(sim.CountLostPackets(2s), 1200);  // 5% of the established flows' packets.
  EXPECT_GT(sim.GetCount("refused.overload"), 1000);
  EXPECT_EQ(sim.CountOwnerChanges(), 0);
  sim.SetNewFlowRate(700);  // About 850 fit.
  sim.CountLostPackets(3s);
  const uint64_t refusal_count = sim.GetCount("refused.overload");
  EXPECT_EQ(sim.CountLostPackets(500ms), 0);
  EXPECT_EQ(sim.GetCount("refused.overload"), refusal_count);
}

uint64_t CountRefusalsBesideLoss(Node router, const Impairment& impairment) {
  SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/4, /*shards_per_machine=*/1),
                               100'000'000, 20ms);
  sim.SetNewFlowRate(1000);
  sim.CountLostPackets(500ms);
  sim.network().ImpairMessages({{router}, {kAllShards}}, impairment);
  sim.CountLostPackets(3s);
  return sim.GetCount("refused.overload");
}

TEST(SaturatedNetworkTest, LossWithoutAQueueRefusesNoFlow) {
  EXPECT_EQ(CountRefusalsBesideLoss(kAllRouters, {.loss_probability = 0.07}), 0);
}

TEST(SaturatedNetworkTest, SlowAndLossyLinkOfOneRouterRefusesNoFlow) {
  EXPECT_EQ(CountRefusalsBesideLoss(Node::Router(0), {.loss_probability = 0.2, .delay = 3ms}), 0);
}

// A machine that got all lost slices would be saturated, and pass its own on to the next one.
TEST(SaturatedNetworkTest, LossOfAFailureDomainSaturatesNoOtherMachine) {
  SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/10, /*shards_per_machine=*/2),
                               18'000'000, 400ms);
  ASSERT_TRUE(sim.WaitUntilHealthy());
  for (const int shard : {0, 1}) sim.cluster().CrashNode(Node::Shard(shard));
  sim.CountLostPackets(500ms);
  EXPECT_EQ(sim.CountLostPackets(6s), 0);
  EXPECT_EQ(sim.CountOwnerChanges(), 2 * kSlicesPerShard);
  EXPECT_EQ(sim.CountAdmittedFlows(40), 40);
}

TEST(SaturatedNetworkTest, SlowPathsToSeveralShardsMoveNoReplica) {
  SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/6, /*shards_per_machine=*/2), 18'000'000,
                               400ms);
  const uint64_t snapshot_count = sim.GetCount("snapshot_started");
  // A sudden delay would look like silence.
  for (int step = 0; step < 4; ++step) {
    sim.network().ImpairMessages({.from = {kAllRouters}, .to = {Node::Shard(0), Node::Shard(1)}},
                                 {.delay = 20ms});
    sim.CountLostPackets(250ms);
  }
  EXPECT_EQ(sim.CountLostPackets(3s), 0);
  EXPECT_EQ(sim.CountOwnerChanges(), 0);
  EXPECT_EQ(sim.GetCount("snapshot_started"), snapshot_count);
}

// The wait is only for faults that traffic can explain.
TEST(SaturatedNetworkTest, OwnerWithoutRoutersYieldsAtOnceWhileAnotherShardIsDown) {
  Scenario sim({.shard_count = 5});
  sim.cluster().CrashNode(Node::Shard(4));
  sim.RunFor(1s);
  sim.network().ImpairMessages({{kAllRouters}, {Node::Shard(0)}}, {.loss_probability = 0.15});
  sim.RunFor(3s);
  ASSERT_EQ(sim.GetOwner(SliceId{0}), Node::Shard(0));
  sim.CutLinks({Node::Shard(0)}, {kAllRouters});
  sim.RunFor(500ms);
  EXPECT_NE(sim.GetOwner(SliceId{0}), Node::Shard(0));
}

TEST(SaturatedNetworkTest, LossyOwnerYieldsWithoutAHoldDownWhileAnotherShardIsDown) {
  Scenario sim({.shard_count = 5});
  sim.cluster().CrashNode(Node::Shard(3));
  sim.RunFor(1s);
  sim.network().ImpairMessages({{kAllRouters}, {Node::Shard(0)}}, {.loss_probability = 0.15});
  sim.RunFor(3s);
  EXPECT_NE(sim.GetOwner(SliceId{0}), Node::Shard(0));
}

TEST(SaturatedNetworkTest, OwnerThatBecomesLossyJustAfterATakeoverYieldsAfterTheHoldDown) {
  Scenario sim({.shard_count = 5});
  sim.cluster().CrashNode(Node::Shard(4));
  sim.RunFor(1s);
  ASSERT_EQ(sim.GetOwner(SliceId{4}), Node::Shard(0));
  sim.network().ImpairMessages({{kAllRouters}, {Node::Shard(0)}}, {.loss_probability = 0.15});
  sim.RunFor(4s);
  EXPECT_EQ(sim.GetOwner(SliceId{0}), Node::Shard(0));
  sim.RunFor(4s);
  EXPECT_NE(sim.GetOwner(SliceId{0}), Node::Shard(0));
}

// Routers bypass the owner in neither case.
TEST(SaturatedNetworkTest, LossWithoutAQueueJustAfterATakeoverMovesSlicesAfterTheHoldDown) {
  for (const bool is_uplink_lossy : {true, false}) {
    SCOPED_TRACE(is_uplink_lossy);
    Scenario sim({.shard_count = 5});
    sim.cluster().CrashNode(Node::Shard(4));
    sim.RunFor(1s);
    ASSERT_EQ(sim.GetOwner(SliceId{4}), Node::Shard(0));
    if (is_uplink_lossy) {
      sim.network().ImpairMessages({{Node::Shard(0)}, {kUpstream}}, {.loss_probability = 0.4});
    } else {
      sim.network().ImpairMessages({.from = {Node::Shard(0), Node::Shard(3)},
                                    .both_ways = true,
                                    .channel = Channel::kDatagram},
                                   {.loss_probability = 0.15});
    }
    sim.RunFor(9s);
    EXPECT_NE(sim.GetOwner(SliceId{0}), Node::Shard(0));
  }
}

// To the routers, this looks like congestion.
TEST(SaturatedNetworkTest, BothShardsOfALossyMachineYield) {
  SaturatedNetworkScenario sim(MakeOptions(/*shard_count=*/6, /*shards_per_machine=*/2), 30'000'000,
                               50ms);
  sim.network().ImpairMessages(
      {.from = {Node::Shard(0), Node::Shard(1)}, .both_ways = true, .channel = Channel::kDatagram},
      {.loss_probability = 0.15});
  sim.CountLostPackets(3s);
  EXPECT_EQ(sim.CountDisplacedSlices(), 2 * kSlicesPerShard);
  EXPECT_EQ(sim.CountLostPackets(500ms), 0);
}

}  // namespace
}  // namespace shardnat::sim
