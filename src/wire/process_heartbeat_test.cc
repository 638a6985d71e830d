#include "wire/process_heartbeat.h"

#include <gtest/gtest.h>

#include <optional>

#include "wire/testing/test_peer.h"

namespace shardnat::wire {
namespace {

using Transmission = TestNetwork::Transmission;

constexpr PeerId kShard = MakePeerId(ShardId{1}, 0);
constexpr PeerId kRouter = MakePeerId(RouterId{0}, 0);
constexpr Endpoint kShardEndpoint = GetTestEndpoint(kShard);

class ProcessHeartbeatTest : public ::testing::Test {
 protected:
  ProcessHeartbeatTest() { StartShard(1); }

  // The worker's last bundle is sent 1 ms before the return.
  void StartShard(Incarnation incarnation) {
    shard_.reset();
    heartbeat_.emplace(LinkSettings().shard_heartbeat);
    shard_.emplace(network_, LinkSet::Config{kShard, incarnation, {kTestKey}, {}, &*heartbeat_});
    network_.SetPaused(kShardEndpoint, false);
    Link& link = shard_->Connect(kRouter);
    network_.RunFor(1s);
    link.SendMessage(FrameType::kSliceMessage, AsBytes("last bundle"));
    network_.RunFor(1ms);
  }

  void RunTicksFor(Duration duration) {
    for (const Time end = network_.GetTime() + duration; network_.GetTime() < end;) {
      heartbeat_->RunTick([&](int /*worker_index*/, const DatagramTrain& train) {
        sent_.push_back(
            {kShardEndpoint, train.destination, {train.bytes.begin(), train.bytes.end()}});
        network_.GetSender(kShardEndpoint).Send({&train, 1});
      });
      network_.RunFor(heartbeat_->GetTickInterval());
    }
  }
  void StallWorkerFor(Duration duration) {
    network_.SetPaused(kShardEndpoint, true);
    RunTicksFor(duration);
  }
  bool IsShardUp() { return router_.links.FindLink(kShard)->IsUp(); }

  TestNetwork network_;
  TestPeer router_{network_, {kRouter, 0, {kTestKey}}};
  std::optional<ProcessHeartbeat> heartbeat_;
  std::optional<TestPeer> shard_;
  std::vector<Transmission> sent_;
};

TEST_F(ProcessHeartbeatTest, StoppedProcessIsDownAfterTheProcessTimeout) {
  shard_.reset();
  network_.RunFor(38ms);
  EXPECT_TRUE(IsShardUp());
  network_.RunFor(2ms);
  EXPECT_FALSE(IsShardUp());
}

TEST_F(ProcessHeartbeatTest, HungWorkerIsDownAfterTheWorkerTimeoutInEachIncarnation) {
  for (const Incarnation incarnation : {2, 3}) {
    StartShard(incarnation);
    StallWorkerFor(kDefaultWorkerTimeout - 5ms);
    EXPECT_TRUE(IsShardUp());
    StallWorkerFor(5ms);
    EXPECT_FALSE(IsShardUp());
  }
}

TEST_F(ProcessHeartbeatTest, StalledWorkerResumesWithoutALinkFailure) {
  router_.down_count = shard_->down_count = 0;
  StallWorkerFor(150ms);
  network_.SetPaused(kShardEndpoint, false);
  RunTicksFor(1s);
  EXPECT_EQ(router_.down_count + shard_->down_count, 0);
}

TEST_F(ProcessHeartbeatTest, BusyLinkCarriesNone) {
  for (int index = 0; index < 10; ++index) {
    shard_->links.FindLink(kRouter)->SendMessage(FrameType::kSliceMessage, AsBytes("payload"));
    RunTicksFor(heartbeat_->GetTickInterval());
  }
  EXPECT_TRUE(sent_.empty());
}

TEST_F(ProcessHeartbeatTest, ReorderedMessageIsNotCountedAsAReplay) {
  network_.SetFilter([count = 0](Transmission& sent) mutable {
    if (sent.source == kShardEndpoint && ++count % 2 == 0) sent.delay = 15ms;
    return true;
  });
  StallWorkerFor(100ms);
  EXPECT_TRUE(IsShardUp());
  EXPECT_EQ(router_.GetDropCount("replayed_datagram"), 0);
}

TEST_F(ProcessHeartbeatTest, ReplayedOrModifiedMessageDoesNotDelayDetection) {
  StallWorkerFor(20ms);
  network_.RunFor(20ms);
  network_.InjectDatagram(sent_.at(1));
  for (size_t index = 0; index < sizeof(ProcessHeartbeatMessage); ++index) {
    Transmission modified = sent_.at(1);
    modified.bytes[index] ^= 0x40;
    network_.InjectDatagram(modified);
  }
  network_.RunFor(20ms);
  EXPECT_FALSE(IsShardUp());
  EXPECT_EQ(router_.GetDropCount("replayed_datagram"), 1);
  EXPECT_EQ(router_.GetDropCount("authentication_failed"), Gmac::kTagSize + sizeof(uint64_t));
}

}  // namespace
}  // namespace shardnat::wire
