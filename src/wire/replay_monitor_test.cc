#include "wire/replay_monitor.h"

#include <gtest/gtest.h>

namespace shardnat::wire {
namespace {

// The two ends of a link from a router to a shard.
class ReplayMonitorTest : public testing::Test {
 protected:
  // Each bundle acknowledges every bundle of the other end. Returns the bundle's number.
  uint32_t SendToShard() {
    const ReplayNotice notice = router_.RecordSentBundle(++router_counter_, shard_counter_);
    shard_.RecordReceivedBundle(now_, router_counter_, shard_counter_, notice);
    return shard_.GetBundleNumber();
  }
  void SendToRouter() {
    const ReplayNotice notice = shard_.RecordSentBundle(++shard_counter_, router_counter_);
    router_.RecordReceivedBundle(now_, shard_counter_, router_counter_, notice);
  }
  void ConfirmAck() {
    SendToRouter();
    SendToShard();
  }

  const Time now_{};
  ReplayHistory router_history_;
  ReplayHistory shard_history_;
  ReplayMonitor router_{router_history_, /*is_shard=*/false};
  ReplayMonitor shard_{shard_history_, /*is_shard=*/true};
  uint64_t router_counter_ = 0;
  uint64_t shard_counter_ = 0;
};

TEST_F(ReplayMonitorTest, ReplayAffectsOnlyTheBundlesWithoutAConfirmedAck) {
  router_counter_ = (uint64_t{1} << 32) - 2;
  const uint32_t before = SendToShard();
  ConfirmAck();
  const uint32_t replayed = SendToShard();
  EXPECT_EQ(shard_.GetCopyStatus(replayed), CopyStatus::kNotYetKnown);
  router_.RecordReplay(now_);
  const uint32_t after = SendToShard();
  ConfirmAck();
  EXPECT_EQ(shard_.GetCopyStatus(before), CopyStatus::kUnique);
  EXPECT_EQ(shard_.GetCopyStatus(replayed), CopyStatus::kMayHaveCopy);
  EXPECT_EQ(shard_.GetCopyStatus(after), CopyStatus::kUnique);
}

TEST_F(ReplayMonitorTest, SuspicionOutlivesARestartOfThePeerAndManyFailures) {
  const uint32_t suspect = SendToShard();
  shard_.HandlePeerRestart(now_);
  router_counter_ = 0;
  for (int count = 0; count < 10; ++count) {
    const uint32_t confirmed = SendToShard();
    ConfirmAck();
    shard_.HandleLinkFailure(now_, /*is_peer_a_router=*/true);
    EXPECT_EQ(shard_.GetCopyStatus(confirmed), CopyStatus::kUnique);
    EXPECT_EQ(shard_.GetCopyStatus(suspect), CopyStatus::kMayHaveCopy);
  }
}

TEST_F(ReplayMonitorTest, RouterRepeatsAShardsReportOnce) {
  for (int count = 0; count < 16; ++count) shard_history_.RecordAndReport(now_);
  for (int count = 0; count < 3; ++count) ConfirmAck();
  EXPECT_EQ(router_history_.reported_count, 1);
  EXPECT_EQ(shard_history_.reported_count, 16);
}

}  // namespace
}  // namespace shardnat::wire
