#include "shard/saturation_detector.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

class SaturationDetectorTest : public testing::Test {
 protected:
  using Paths = SaturationDetector::Paths;

  // The detector's shard is 0, and shares a failure domain with shard 1.
  SaturationDetectorTest() {
    for (const uint16_t id : {0, 1, 2, 3}) {
      state_.registrations.Put({{.id = ShardId{id}, .failure_domain = id < 2 ? "a" : "b"}});
    }
    MoveSliceTo(3);
  }

  void MoveSliceTo(uint16_t shard) {
    const store::ClusterState previous = state_;
    state_.slices.Put({{.owner = {ShardId{shard}}}});
    detector_.HandleClusterChange(now_, previous, state_);
  }

  bool IsSaturatedAfter(Duration duration, Paths paths, bool has_full_queue = true) {
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 100ms) {
      detector_.RecordPaths(now_, paths, has_full_queue);
    }
    return detector_.IsSaturated();
  }

  Time now_ = Time() + 1h;
  store::ClusterState state_;
  SaturationDetector detector_{ShardId{0}, {}};
};

TEST_F(SaturationDetectorTest, OnlyARecentMoveToTheOwnFailureDomainExplainsDegradation) {
  MoveSliceTo(2);
  EXPECT_FALSE(IsSaturatedAfter(1s, Paths::kDegraded));
  MoveSliceTo(0);
  EXPECT_FALSE(IsSaturatedAfter(6s, Paths::kHealthy));
  EXPECT_FALSE(IsSaturatedAfter(1s, Paths::kDegraded));
  MoveSliceTo(1);
  EXPECT_TRUE(IsSaturatedAfter(1s, Paths::kDegraded));
}

TEST_F(SaturationDetectorTest, BriefRecoveryDoesNotEndTheAttribution) {
  MoveSliceTo(0);
  EXPECT_TRUE(IsSaturatedAfter(1s, Paths::kCongested));
  EXPECT_FALSE(IsSaturatedAfter(4s, Paths::kHealthy));
  EXPECT_TRUE(detector_.IsCongested(now_));
  EXPECT_FALSE(IsSaturatedAfter(2s, Paths::kHealthy));
  EXPECT_FALSE(detector_.IsCongested(now_));
  EXPECT_TRUE(IsSaturatedAfter(1s, Paths::kCongested));
}

TEST_F(SaturationDetectorTest, PathsThatStayDegradedWithoutLoadAreFaulty) {
  MoveSliceTo(0);
  EXPECT_TRUE(IsSaturatedAfter(4s, Paths::kBypassed));
  EXPECT_FALSE(IsSaturatedAfter(2s, Paths::kBypassed));
}

TEST_F(SaturationDetectorTest, PathsThatStayDegradedWithoutAFullQueueAreFaulty) {
  MoveSliceTo(0);
  EXPECT_TRUE(IsSaturatedAfter(4s, Paths::kCongested, /*has_full_queue=*/false));
  EXPECT_TRUE(IsSaturatedAfter(100ms, Paths::kCongested));
  EXPECT_TRUE(IsSaturatedAfter(4s, Paths::kDegraded, /*has_full_queue=*/false));
  EXPECT_FALSE(IsSaturatedAfter(2s, Paths::kDegraded, /*has_full_queue=*/false));
}

TEST_F(SaturationDetectorTest, RetriesBecomeRareUntilTheEpisodeEnds) {
  MoveSliceTo(0);
  EXPECT_TRUE(IsSaturatedAfter(59s, Paths::kCongested));
  EXPECT_FALSE(IsSaturatedAfter(2s, Paths::kCongested));
  MoveSliceTo(2);
  MoveSliceTo(0);
  EXPECT_TRUE(IsSaturatedAfter(400s, Paths::kCongested));
  IsSaturatedAfter(61s, Paths::kHealthy);
  EXPECT_FALSE(IsSaturatedAfter(1s, Paths::kCongested));
}

}  // namespace
}  // namespace shardnat::shard
