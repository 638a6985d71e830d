#include "replication/snapshot_window.h"

#include "replication/testing/replica_fixture.h"

namespace shardnat::replication {
namespace {

// A's snapshot has 3,000 chunks, and goes to D. Every round trip takes 24 ms.
class SnapshotWindowTest : public ReplicaFixture<4> {
 protected:
  void SetUp() override {
    ReplicaFixture::SetUp();
    InsertKeys(kShardA, 60'000);
    ASSERT_TRUE(CommitKey(kShardA, 1s));
    SetMessageFilter([](int, int, const Message&) { return std::vector<Duration>{11ms}; });
    RunFor(5s);
  }

  // From the first chunk to the installation.
  Duration MeasureSnapshot() {
    CrashShard(kShardB);
    EXPECT_TRUE(RunUntil(1s, [&] { return GetContext(kShardA).outgoing_snapshot_count > 0; }));
    const Time start = now();
    EXPECT_TRUE(RunUntil(5s, [&] { return GetCount(Counter::kSnapshotInstalled) > 0; }));
    return now() - start;
  }

  // A's segments pass a queue with 10 of them a millisecond.
  void AddBottleneck(Duration max_queueing_delay) {
    SetMessageFilter([this, max_queueing_delay](int, int, const Message& message) {
      if (!std::holds_alternative<Segment>(message)) return std::vector<Duration>{11ms};
      const Duration delay = std::max(queue_end_time_, now()) - now();
      if (delay > max_queueing_delay) return std::vector<Duration>();
      queue_end_time_ = now() + delay + 100us;
      queueing_delays_.push_back(delay);
      return std::vector<Duration>{11ms + delay};
    });
  }

  Time queue_end_time_;
  std::vector<Duration> queueing_delays_;
};

// With 64 chunks in each round trip, these snapshots would take 1.1 s.
TEST_F(SnapshotWindowTest, GrowsOnALongPath) { EXPECT_LT(MeasureSnapshot() / 1ms, 300); }

TEST_F(SnapshotWindowTest, GrowsAfterOneShortRoundTrip) {
  int ack_count = 0;
  SetMessageFilter([&](int sender, int, const Message& message) {
    ack_count += sender == kShardD && std::holds_alternative<Ack>(message) ? 1 : 0;
    return std::vector<Duration>{ack_count > 1 ? 11ms : 0ms};
  });
  EXPECT_LT(MeasureSnapshot() / 1ms, 300);
}

TEST_F(SnapshotWindowTest, FillsABottleneckWithAShortQueue) {
  AddBottleneck(/*max_queueing_delay=*/1s);
  EXPECT_LT(MeasureSnapshot() / 1ms, 400);
  EXPECT_LE(std::ranges::max(queueing_delays_) / 1ms, 26);
  EXPECT_LE(queueing_delays_.back() / 1ms, 12);
}

TEST_F(SnapshotWindowTest, ShrinksIfAQueueOverflows) {
  AddBottleneck(/*max_queueing_delay=*/3ms);
  EXPECT_LT(MeasureSnapshot() / 1ms, 800);
  EXPECT_LT(GetCount(Counter::kRetransmission), 750);
}

using SnapshotStartTest = ReplicaFixture<4>;

TEST_F(SnapshotStartTest, UrgentSnapshotDoesNotWaitForTheStagingTable) {
  GetState(kShardD).SetStagingReady(false);
  CrashShard(kShardB);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardD, kDetectionTime + 20ms));
}

TEST_F(SnapshotStartTest, PlannedSnapshotWaitsForTheStagingTable) {
  GetState(kShardC).SetStagingReady(false);
  SetIntent(kShardB, store::Membership::kDraining);
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardC, 15ms));
  GetState(kShardC).SetStagingReady(true);
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC, 12ms));
}

// At 10 MB/s for all, a sixteenth is about 490 chunks a second.
TEST_F(SnapshotStartTest, PlannedSnapshotsToOneWorkerShareTheirRate) {
  InsertKeys(kShardA, 20'000);
  ASSERT_TRUE(CommitKey(kShardA, 1s));
  GetContext(kShardC).incoming_snapshot_count += 15;
  SetIntent(kShardB, store::Membership::kDraining);
  EXPECT_FALSE(RunUntilProtected(kShardA, kShardC, 1500ms));
  EXPECT_TRUE(RunUntilProtected(kShardA, kShardC, 2s));
}

// The first offer has been repeated by then, with a timeout that doubles.
TEST_F(SnapshotStartTest, NewRecordIsOfferedAtOnce) {
  InsertKeys(kShardA, 60'000);
  ASSERT_TRUE(CommitKey(kShardA, 1s));
  const uint64_t generation = GetStoredRecord().generation;
  Time offer_time = kNever;
  SetMessageFilter([&](int, int receiver, const Message& message) {
    const Offer* offer = std::get_if<Offer>(&message);
    if (offer != nullptr && receiver == kShardD && offer->record.buddy == GetReplicaId(kShardD)) {
      offer_time = std::min(offer_time, now());
    }
    return std::vector<Duration>{15ms};
  });
  CrashShard(kShardB);
  ASSERT_TRUE(RunUntil(1s, [&] {
    return GetStoredRecord().generation > generation &&
           GetStoredRecord().buddy == GetReplicaId(kShardD);
  }));
  const Time write_time = now();
  RunFor(100ms);
  EXPECT_LE((offer_time - write_time) / 1ms, 2);
}

using SegmentWindowTest = ReplicaFixture<4>;

// A follower of 0.7.0 rejects the stream at a segment beyond its window.
TEST_F(SegmentWindowTest, OnlyAnExtensionRaisesTheWindow) {
  constexpr StreamId kStream{99, 1};
  for (const uint16_t extension : {0, 448, 60'000}) {
    size_t segment_count = 0;
    DropMessages([&](int, int, const Message&) { return ++segment_count > 0; });
    SegmentSender sender(GetContext(kShardA), kSlice, ShardId{kShardD}, kStream);
    ASSERT_TRUE(sender.HandleAck(now(), {.stream = kStream, .window_extension = {extension}}));
    const std::vector<uint8_t> chunk(kMaxRecordSize);
    for (int count = 0; count < 1000; ++count) sender.QueueItem({ItemKind::kSnapshotChunk, chunk});
    sender.Flush(now(), /*is_deferrable=*/false);
    EXPECT_EQ(segment_count, extension == 0 ? 64 : 512);
    EXPECT_EQ(sender.GetMaxChunkCount(), extension == 0 ? 64 : 448);
  }
}

}  // namespace
}  // namespace shardnat::replication
