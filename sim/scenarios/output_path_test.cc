// Faults on the paths from a shard to the internet and to the hosts.

#include "packet/fragmenter.h"
#include "sim/scenarios/raw_flow.h"

namespace shardnat::sim {
namespace {

constexpr SliceId kSlice{0};
constexpr Node kShard = Node::Shard(0);
// A TCP sender with the minimum timeout retransmits after 0.2, 0.6, 1.4 and 3 s.
constexpr Duration kMaxRelayDelay = 600ms;
constexpr Duration kMaxHandoffDelay = 1200ms;

enum class Cut : uint8_t { kFromShard, kToShard, kBothWays };

class OutputPathTest : public testing::TestWithParam<Cut> {
 protected:
  OutputPathTest() {
    for (int host = 0; host < 3; ++host) {
      // The two workers of kShard, and another shard.
      for (const SliceId slice : {kSlice, SliceId{1}, SliceId{2}}) {
        const FlowSpec spec{sim_.GetVm(1, host), packet::Protocol::kUdp};
        flows_.push_back(&sim_.ConnectFlow(sim_.PlaceOnSlice(spec, slice)));
      }
    }
    EXPECT_EQ(MeasureOutage(1s), 0s);
  }

  Network::RuleId CutFrom(Node shards, Node peers) {
    const Cut cut = GetParam();
    if (cut == Cut::kToShard) std::swap(shards, peers);
    return sim_.network().DropMessages({{shards}, {peers}, cut == Cut::kBothWays});
  }

  // Sends on every flow for `duration`, and returns the time until the last lost packet.
  Duration MeasureOutage(Duration duration,
                         const std::vector<Side>& senders = {Side::kVm, Side::kServer}) {
    constexpr Duration kInterval = 20ms;
    const Time start = sim_.now();
    for (; sim_.now() < start + duration; sim_.RunFor(kInterval)) {
      for (const Flow* flow : flows_) {
        for (const Side side : senders) sim_.traffic().SendPacket(*flow, side);
      }
    }
    Duration outage{};
    for (const SentPacket& packet : sim_.traffic().packets()) {
      if (packet.send_time >= start && packet.delivery_time == kNever) {
        outage = packet.send_time + kInterval - start;
      }
    }
    return outage;
  }

  // A cut towards the shard drops only the answers to its probes.
  void ExpectOutageOfAtMost(Duration limit, Duration outage) {
    EXPECT_EQ(outage == 0s, GetParam() == Cut::kToShard);
    EXPECT_LE(outage, limit) << FormatDuration(outage);
    RecordProperty("outage", FormatDuration(outage));
  }

  void ExpectNewFlowsSucceed() {
    for (int host = 0; host < 3; ++host) {
      EXPECT_TRUE(
          sim_.ConnectFlow(sim_.PlaceOnSlice({sim_.GetVm(2, host)}, kSlice)).is_established);
    }
  }

  // Each change of an owner or a buddy increases it.
  uint64_t SumGenerations() {
    uint64_t sum = 0;
    for (const auto& [id, record] : sim_.store().state()->slices) sum += record.generation;
    return sum;
  }

  // kShard leaves both roles, stays out while `rule` is in force, and then returns.
  void ExpectShardIsAvoided(Network::RuleId rule) {
    for (const auto& [id, record] : sim_.store().state()->slices) {
      EXPECT_NE(sim_.GetOwner(id), kShard);
      EXPECT_NE(sim_.GetBuddy(id), kShard);
    }
    ExpectNewFlowsSucceed();
    const uint64_t generation_sum = SumGenerations();
    EXPECT_EQ(MeasureOutage(15s), 0s);
    sim_.cluster().CrashNode(kShard);
    sim_.cluster().StartNode(kShard);
    EXPECT_EQ(MeasureOutage(30s), 0s);
    EXPECT_EQ(SumGenerations(), generation_sum);
    sim_.network().RemoveRule(rule);
    EXPECT_TRUE(sim_.WaitForFailback());
    EXPECT_EQ(MeasureOutage(1s), 0s);
  }

  Scenario sim_{{.host_count = 3, .slices_per_shard = 2, .shard_worker_count = 2}};
  std::vector<const Flow*> flows_;
};

std::string NameParameters(const testing::TestParamInfo<Cut>& info) {
  constexpr std::array kNames = {"FromShard", "ToShard", "BothWays"};
  return kNames.at(ToNumber(info.param));
}

INSTANTIATE_TEST_SUITE_P(Cuts, OutputPathTest,
                         testing::Values(Cut::kFromShard, Cut::kToShard, Cut::kBothWays),
                         NameParameters);

TEST_P(OutputPathTest, ShardWithASilentUplinkHandsItsSlicesOver) {
  const Network::RuleId rule = CutFrom(kShard, kUpstream);
  ExpectOutageOfAtMost(kMaxHandoffDelay, MeasureOutage(3s));
  ExpectShardIsAvoided(rule);
}

TEST_P(OutputPathTest, BuddyTranslatesForAnOwnerWithASilentUplinkWhileTheStoreIsDown) {
  sim_.CutLinks({kAllShards}, {kStore});
  CutFrom(kShard, kUpstream);
  ExpectOutageOfAtMost(kMaxHandoffDelay + 250ms, MeasureOutage(15s));
}

TEST_P(OutputPathTest, OwnerWithASilentUplinkSendsThroughItsBuddyWhileTheStoreIsDown) {
  FlowSpec spec = sim_.PlaceOnSlice({sim_.GetVm(), packet::Protocol::kUdp}, kSlice);
  spec.inside_port = 40'000;
  RawFlow flow(sim_, spec);
  sim_.CutLinks({kAllShards}, {kStore});
  CutFrom(kShard, kUpstream);
  sim_.RunFor(2s);
  ExpectNewFlowsSucceed();
  const FlowSpec ping = sim_.PlaceOnSlice({sim_.GetVm(), packet::Protocol::kIcmp}, kSlice);
  EXPECT_TRUE(sim_.ProbeFlow(sim_.ConnectFlow(ping), Side::kVm));
  CollectRawPackets(sim_);
  packet::SplitIntoFragments(
      flow.BuildPacket(Side::kVm, {.payload = std::string(2000, 'x'), .dont_fragment = false}),
      1400, [&](Bytes bytes) {
        flow.SendPacket(Side::kVm, packet::PacketBuffer(bytes.begin(), bytes.end()));
      });
  EXPECT_FALSE(CollectRawPackets(sim_).empty());
}

TEST_P(OutputPathTest, BuddySendsNoTranslatedPacketThatTheNetworkHasDelayed) {
  const FlowSpec ping = sim_.PlaceOnSlice({sim_.GetVm(), packet::Protocol::kIcmp}, kSlice);
  const Flow& flow = sim_.ConnectFlow(ping);
  sim_.CutLinks({kAllShards}, {kStore});
  CutFrom(kShard, kUpstream);
  sim_.RunFor(2s);
  // A later slice message would show the buddy the packet's age.
  Selector selector{.from = {kShard}};
  selector.filter = [](const Message& message) {
    return ContainsFrame(message.datagram, FrameType::kOutbound) ||
           ContainsFrame(message.datagram, FrameType::kSliceMessage);
  };
  const Network::RuleId rule = sim_.network().HoldMessages(selector);
  sim_.RunFor(200ms);  // Exceeds a tick of the send times in slice messages.
  const size_t packet_index = sim_.traffic().packets().size();
  sim_.traffic().SendPacket(flow, Side::kVm);
  sim_.RunFor(2s);
  sim_.network().RemoveRule(rule);
  sim_.RunFor(100ms);
  EXPECT_EQ(sim_.traffic().packets()[packet_index].delivery_time, kNever);
  EXPECT_TRUE(sim_.ProbeFlow(flow, Side::kVm));
}

TEST_P(OutputPathTest, ShardThatIsCutFromAHostAndFromAllShardsLosesItsSlices) {
  sim_.CutLinks({kShard}, {kAllShards});
  CutFrom(kShard, Node::Host(0));
  EXPECT_LE(MeasureOutage(5s, {Side::kServer}), 3s);
  EXPECT_NE(sim_.GetOwner(kSlice), kShard);
}

// By then the buddy allows the longest interval between two proofs of the owner's liveness.
TEST_P(OutputPathTest, ShardThatIsCutFromAHostLongAfterAllShardsLosesItsSlices) {
  sim_.CutLinks({kShard}, {kAllShards});
  MeasureOutage(10s, {Side::kServer});
  ASSERT_EQ(sim_.GetOwner(kSlice), kShard);
  CutFrom(kShard, Node::Host(0));
  EXPECT_LE(MeasureOutage(5s, {Side::kServer}), 3s);
}

// The delays cover the period of the host's probes and that of the owner's rewrites.
TEST(IsolatedOwnerTest, IsReplacedWithin3SecondsOfACutFromAnIdleHost) {
  for (Duration delay = 3s; delay < 5s; delay += 170ms) {
    Scenario sim({.shard_count = 3, .host_count = 2});
    sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(1, 0)}, kSlice));
    sim.CutLinks({kShard}, {kAllShards});
    sim.RunFor(delay);
    ASSERT_EQ(sim.GetOwner(kSlice), kShard);
    sim.CutLinks({kShard}, {Node::Host(0)});
    sim.RunFor(3s);
    EXPECT_NE(sim.GetOwner(kSlice), kShard) << FormatDuration(delay);
  }
}

TEST(IsolatedOwnerTest, PairThatIsCutInTwoChangesOwnersAtMostOnceForADeadHost) {
  Scenario sim({.shard_count = 2, .host_count = 2});
  const Flow& flow = sim.ConnectFlow(sim.PlaceOnSlice({sim.GetVm(1, 1)}, kSlice));
  const Epoch epoch = sim.store().state()->slices.Find(kSlice)->epoch;
  sim.CutLinks({kShard}, {kAllShards});
  sim.cluster().CrashNode(Node::Host(0));
  for (const Time end = sim.now() + 40s; sim.now() < end; sim.RunFor(100ms)) {
    ASSERT_TRUE(sim.AuditFlow(flow));
  }
  EXPECT_LE(sim.store().state()->slices.Find(kSlice)->epoch, epoch + 1);
}

TEST_P(OutputPathTest, UplinkThatIsSilentForAllShardsMovesNoSlice) {
  const uint64_t generation_sum = SumGenerations();
  for (Duration duration = 400ms; duration < 3s; duration += 233ms) {
    const Network::RuleId rule = CutFrom(kAllShards, kUpstream);
    sim_.RunFor(duration);
    sim_.network().RemoveRule(rule);
    EXPECT_EQ(MeasureOutage(2s), 0s);
    ASSERT_EQ(SumGenerations(), generation_sum) << "after a cut of " << FormatDuration(duration);
  }
}

TEST_P(OutputPathTest, SingleSilentHostIsReachedThroughAnotherShard) {
  const uint64_t generation_sum = SumGenerations();
  const Network::RuleId rule = CutFrom(kShard, Node::Host(0));
  // The workers see none of these packets until the host is relayed.
  ExpectOutageOfAtMost(kMaxRelayDelay, MeasureOutage(10s, {Side::kServer}));
  ExpectNewFlowsSucceed();
  EXPECT_EQ(SumGenerations(), generation_sum);

  sim_.network().RemoveRule(rule);
  EXPECT_EQ(MeasureOutage(500ms), 0s);
  EXPECT_TRUE(sim_.cluster()
                  .GetCore<shard::ShardWorker>(kShard)
                  .GetStatus(sim_.now())
                  .silent_hosts.empty());
}

TEST_P(OutputPathTest, RepliesToARelayedHostNeedNoWorker) {
  CutFrom(kShard, Node::Host(0));
  MeasureOutage(2s);
  for (int shard = 0; shard < sim_.cluster().options().shard_count; ++shard) {
    sim_.cluster().KillProcess(Node::Shard(shard));
  }
  EXPECT_EQ(MeasureOutage(2s, {Side::kServer}), 0s);
}

TEST_P(OutputPathTest, FailedRelayIsReplaced) {
  CutFrom(kShard, Node::Host(0));
  MeasureOutage(1s);
  const auto status = sim_.cluster().GetCore<shard::ShardWorker>(kShard).GetStatus(sim_.now());
  sim_.cluster().CrashNode(Node::Shard(status.silent_hosts.at(0).relay.value()));
  EXPECT_LE(MeasureOutage(3s), kMaxRelayDelay);
}

TEST_P(OutputPathTest, ShardWhoseHostsAreAllSilentHandsItsSlicesOver) {
  const Network::RuleId rule = CutFrom(kShard, kAllHosts);
  ExpectOutageOfAtMost(kMaxRelayDelay, MeasureOutage(4s));
  ExpectShardIsAvoided(rule);
}

TEST_P(OutputPathTest, HostsThatAreDeadOrSilentForAllShardsMoveNoSlice) {
  const uint64_t generation_sum = SumGenerations();
  const Network::RuleId rule = CutFrom(kAllShards, kAllHosts);
  MeasureOutage(5s);
  sim_.network().RemoveRule(rule);
  EXPECT_EQ(MeasureOutage(2s), 0s);
  for (int host = 0; host < 3; ++host) {
    sim_.cluster().CrashNode(Node::Host(host));
    MeasureOutage(3s);
  }
  for (int host = 0; host < 3; ++host) sim_.cluster().StartNode(Node::Host(host));
  ASSERT_TRUE(sim_.WaitUntilHealthy());
  EXPECT_EQ(MeasureOutage(3s), 0s);
  EXPECT_EQ(SumGenerations(), generation_sum);
}

}  // namespace
}  // namespace shardnat::sim
