// Each shard's network interface carries its own slices, but not those of a failed shard as well.

#include "sim/scenarios/scenario.h"

namespace shardnat::sim {
namespace {

constexpr int kShardCount = 4;
constexpr int kSliceCount = 4 * kShardCount;
constexpr int kFlowCount = 4 * kSliceCount;

class SaturatedNetworkScenario : public Scenario {
 public:
  // The load of a shard is about 6 MB/s, in both directions together.
  SaturatedNetworkScenario(int bytes_per_second, Duration queue_time)
      : Scenario({.shard_count = kShardCount, .slices_per_shard = 4, .bucket_count = 1021}) {
    for (int index = 0; index < kFlowCount; ++index) {
      const auto slice = static_cast<SliceId>(index % kSliceCount);
      EXPECT_TRUE(ConnectFlow(PlaceOnSlice({GetVm(1, index % 2)}, slice)).is_established);
    }
    for (int shard = 0; shard < kShardCount; ++shard) {
      network().LimitRate(
          {.from = {Node::Shard(shard)}, .both_ways = true, .channel = Channel::kDatagram},
          {.service_time = 1us,
           .max_queue_length = static_cast<int>(queue_time / 1us),
           .byte_time = Duration(1s) / bytes_per_second});
    }
  }

  // Sends 12,000 packets a second. Returns how many are lost, except in the last 200 ms.
  int64_t CountLostPackets(Duration duration) {
    const size_t first_id = traffic().packets().size();
    for (Duration elapsed{}; elapsed < duration; elapsed += 1ms) {
      for (int count = 0; count < 6; ++count) {
        const Flow& flow = traffic().flows()[next_flow_index_++ % kFlowCount];
        for (const Side side : {Side::kServer, Side::kVm}) traffic().SendPacket(flow, side, 1200);
      }
      RunFor(1ms);
    }
    const std::deque<SentPacket>& packets = traffic().packets();
    const Time end_time = packets.back().send_time - 200ms;
    return std::count_if(packets.begin() + static_cast<ptrdiff_t>(first_id), packets.end(),
                         [&](const SentPacket& packet) {
                           return packet.send_time < end_time && packet.delivery_time == kNever;
                         });
  }

  int CountDisplacedSlices() const {
    int count = 0;
    for (int index = 0; index < kSliceCount; ++index) {
      const store::SliceRecord record = GetSlice(static_cast<SliceId>(index));
      count += record.owner.shard != record.native_shard;
    }
    return count;
  }

 private:
  size_t next_flow_index_ = 0;
};

void ExpectRecoveryAfterTheShardReturns(int bytes_per_second, Duration queue_time) {
  SaturatedNetworkScenario sim(bytes_per_second, queue_time);
  EXPECT_EQ(sim.CountLostPackets(500ms), 0);
  sim.cluster().CrashNode(Node::Shard(1));
  EXPECT_GT(sim.CountLostPackets(4s), 1000);
  sim.cluster().StartNode(Node::Shard(1));
  sim.CountLostPackets(2s);
  EXPECT_EQ(sim.CountLostPackets(5s), 0);
  EXPECT_EQ(sim.CountDisplacedSlices(), 0);
}

TEST(SaturatedNetworkTest, LossEndsAfterTheShardReturns) {
  ExpectRecoveryAfterTheShardReturns(8'500'000, 50ms);
}

TEST(SaturatedNetworkTest, LossEndsAfterTheShardReturnsWithShortQueues) {
  ExpectRecoveryAfterTheShardReturns(9'000'000, 5ms);
}

// The wait is only for faults that traffic can explain.
TEST(SaturatedNetworkTest, OwnerWithoutRoutersYieldsAtOnceWhileAnotherShardIsDown) {
  Scenario sim({.shard_count = 5});
  sim.cluster().CrashNode(Node::Shard(3));
  sim.RunFor(1s);
  sim.CutLinks({Node::Shard(0)}, {kAllRouters});
  sim.RunFor(500ms);
  EXPECT_NE(sim.GetOwner(SliceId{0}), Node::Shard(0));
}

TEST(SaturatedNetworkTest, LossyOwnerYieldsAfterTheHoldDownWhileAnotherShardIsDown) {
  Scenario sim({.shard_count = 5});
  sim.cluster().CrashNode(Node::Shard(3));
  sim.RunFor(1s);
  sim.network().ImpairMessages({{kAllRouters}, {Node::Shard(0)}}, {.loss_probability = 0.15});
  sim.RunFor(4s);
  EXPECT_EQ(sim.GetOwner(SliceId{0}), Node::Shard(0));
  sim.RunFor(4s);
  EXPECT_NE(sim.GetOwner(SliceId{0}), Node::Shard(0));
}

}  // namespace
}  // namespace shardnat::sim
