// Paths from a shard to the internet or to a host that lose packets but are never silent for long.

#include <gtest/gtest-spi.h>

#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};
constexpr Node kShard = Node::Shard(0);
constexpr Duration kPacketInterval = 10ms;

// The parameter selects flapping instead of random loss.
class LossyOutputTest : public testing::TestWithParam<bool> {
 protected:
  // Returns how many packets are lost in `duration`, while the path from `shards` to `peer` fails.
  size_t CountLostPackets(Node shards, Node peer, Duration duration) {
    const Time start = sim_.now();
    while (sim_.now() < start + duration) {
      const Network::RuleId rule = sim_.network().ImpairMessages(
          {{shards}, {peer}}, {.loss_probability = GetParam() ? 1.0 : 0.3});
      SendPackets(250ms);
      sim_.network().RemoveRule(rule);
      if (GetParam()) SendPackets(100ms);
    }
    sim_.RunFor(kPacketInterval);
    return std::ranges::count_if(sim_.traffic().packets(), [&](const SentPacket& packet) {
      return packet.send_time >= start && packet.delivery_time == kNever;
    });
  }
  void SendPackets(Duration duration) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(kPacketInterval)) {
      for (const Side side : {Side::kVm, Side::kServer}) sim_.traffic().SendPacket(flow_, side);
    }
  }
  bool HasSilentHosts() {
    const auto& worker = sim_.cluster().GetCore<shard::ShardWorker>(kShard);
    return !worker.GetStatus(sim_.now()).silent_hosts.empty();
  }

  Scenario sim_{{.host_count = 3}};
  const Flow& flow_ =
      sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(1, 0), packet::Protocol::kUdp}, kSlice));
};

INSTANTIATE_TEST_SUITE_P(Faults, LossyOutputTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "Flapping" : "RandomLoss"; });

TEST_P(LossyOutputTest, ShardWithALossyUplinkHandsItsSlicesOver) {
  EXPECT_GT(CountLostPackets(kShard, kUpstream, 3s), 0);
  EXPECT_EQ(CountLostPackets(kShard, kUpstream, 30s), 0);
  EXPECT_NE(sim_.GetOwner(kSlice), kShard);
  EXPECT_TRUE(sim_.WaitForFailback());
}

TEST_P(LossyOutputTest, HostBehindALossyPathIsReachedThroughAnotherShard) {
  EXPECT_GT(CountLostPackets(kShard, Node::Host(0), 3s), 0);
  EXPECT_EQ(CountLostPackets(kShard, Node::Host(0), 30s), 0);
  EXPECT_TRUE(HasSilentHosts());
  SendPackets(4s);
  EXPECT_FALSE(HasSilentHosts());
}

TEST_P(LossyOutputTest, HostThatIsLossyFromAllShardsMovesNoSlice) {
  const uint64_t generation = sim_.store().state()->slices.Find(kSlice)->generation;
  EXPECT_GT(CountLostPackets(kAllShards, Node::Host(0), 30s), 0);
  EXPECT_EQ(sim_.store().state()->slices.Find(kSlice)->generation, generation);
}

// The parameter is the fraction of the pings that the gateway of all shards ignores.
class IgnoredPingsTest : public testing::TestWithParam<double> {
 protected:
  IgnoredPingsTest() {
    sim_.network().ImpairMessages({{kUpstream}, {kAllShards}}, {.loss_probability = GetParam()});
  }

  Scenario sim_;
};

INSTANTIATE_TEST_SUITE_P(Fractions, IgnoredPingsTest, testing::Values(0.15, 0.25, 0.35, 0.5));

TEST_P(IgnoredPingsTest, MoveNoSlice) {
  const store::ClusterStatePointer state = sim_.store().state();
  sim_.RunFor(140s);
  for (const auto& [id, record] : state->slices) {
    EXPECT_EQ(sim_.store().state()->slices.Find(id)->generation, record.generation);
  }
}

TEST_P(IgnoredPingsTest, DoNotHideASilentUplink) {
  sim_.RunFor(20s);
  const Node owner = sim_.GetOwner(kSlice);
  sim_.CutLinks({owner}, {kUpstream});
  EXPECT_TRUE(sim_.RunUntil([&] { return sim_.GetOwner(kSlice) != owner; }, 2500ms));
}

class SharedPingLossTest : public testing::Test {
 protected:
  void CutUplinks(Node shards, Duration duration) {
    const Network::RuleId rule = sim_.network().DropMessages({{kUpstream}, {shards}});
    sim_.RunFor(duration);
    sim_.network().RemoveRule(rule);
  }
  // The gateway ignores one ping of each shard in each `period`.
  void IgnorePings(Duration period, Duration duration) {
    for (const Time end = sim_.now() + duration; sim_.now() < end; sim_.RunFor(period - 100ms))
      CutUplinks(kAllShards, 100ms);
  }
  void ExpectHandoffAfterCut(Duration timeout) {
    ASSERT_EQ(sim_.GetOwner(kSlice), kShard);
    CutUplinks(kShard, timeout);
    EXPECT_NE(sim_.GetOwner(kSlice), kShard);
  }

  Scenario sim_;
};

TEST_F(SharedPingLossTest, RecentOutageDoesNotDelayAHandoff) {
  CutUplinks(kAllShards, 1s);
  sim_.RunFor(6s);
  ExpectHandoffAfterCut(1200ms);
}

TEST_F(SharedPingLossTest, EachIgnoredPingDelaysAHandoffByOneProbeInterval) {
  IgnorePings(1500ms, 15s);
  ExpectHandoffAfterCut(1900ms);
}

TEST_F(SharedPingLossTest, ShardWithAFlappingUplinkHandsItsSlicesOver) {
  IgnorePings(300ms, 15s);
  ASSERT_EQ(sim_.GetOwner(kSlice), kShard);
  for (int flap_count = 1; flap_count <= 30; ++flap_count) {
    const Network::RuleId rule = sim_.network().DropMessages({{kShard}, {kUpstream}});
    IgnorePings(300ms, 1500ms);
    sim_.network().RemoveRule(rule);
    IgnorePings(300ms, 900ms);
    ASSERT_TRUE(flap_count < 4 || sim_.GetOwner(kSlice) != kShard) << flap_count;
  }
}

// A known issue: pings do not tell that much loss from a gateway that ignores some.
TEST(LossyUplinkTest, ShardThatLosesATenthOfItsOutputHandsItsSlicesOver) {
  Scenario sim;
  sim.network().ImpairMessages({{kShard}, {kUpstream}}, {.loss_probability = 0.1});
  sim.RunFor(30s);
  int owned_seconds = 0;
  for (const Time end = sim.now() + 60s; sim.now() < end; sim.RunFor(1s))
    owned_seconds += sim.GetOwner(kSlice) == kShard;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(owned_seconds, 0), "owned_seconds");
}

TEST(LossyUplinkTest, ShardIsEvacuatedAlthoughAllOthersAreLossy) {
  Scenario sim({.shard_count = 3});
  sim.network().ImpairMessages({{kUpstream}, {Node::Shard(1), Node::Shard(2)}},
                               {.loss_probability = 0.35});
  sim.RunFor(10s);
  ASSERT_TRUE(sim.administrator().EvacuateShard(kShard).ok());
  sim.RunFor(5s);
  for (const auto& [id, record] : sim.store().state()->slices) {
    EXPECT_NE(sim.GetOwner(id), kShard);
    EXPECT_NE(sim.GetBuddy(id), kShard);
  }
}

TEST(OutputMtuTest, HostBehindAPathWithASmallMtuIsReachedThroughAnotherShard) {
  Scenario sim({.host_count = 3});
  FlowSpec spec = sim.PlaceOnSlice({sim.GetVm(1, 0), packet::Protocol::kUdp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim, spec);
  const auto is_large = [](const Message& message) { return message.datagram.size() > 1300; };
  sim.network().DropMessages({.from = {kShard}, .to = {Node::Host(0)}, .filter = is_large});
  const auto count_deliveries = [&](Duration duration) {
    for (const Time end = sim.now() + duration; sim.now() < end; sim.RunFor(kPacketInterval)) {
      flow.SendPacket(Side::kServer,
                      flow.BuildPacket(Side::kServer, {.payload = std::string(1300, 'x')}));
    }
    return CollectRawPackets(sim).size();
  };
  count_deliveries(5s);
  EXPECT_EQ(count_deliveries(20s), 20s / kPacketInterval);
}

}  // namespace
}  // namespace shardnat::sim
