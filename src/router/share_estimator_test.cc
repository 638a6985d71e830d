#include "router/share_estimator.h"

#include <gtest/gtest.h>

namespace shardnat::router {
namespace {

TEST(ShareEstimatorTest, ClassifiesAccountsByTheirRecentFrames) {
  ShareEstimator estimator;
  const auto count_frames = [&](uint64_t account, int frame_count) {
    for (int index = 1; index < frame_count; ++index) estimator.CountFrame(account);
    return estimator.CountFrame(account);
  };
  EXPECT_EQ(count_frames(1, 100), Share::kBelowAverage);
  EXPECT_EQ(count_frames(1, 200'000), Share::kMajority);
  for (int round = 0; round < 40'000; ++round) {
    const std::array shares = {count_frames(100, 4), count_frames(101, 1),
                               count_frames(round % 20, 1)};
    if (round < 20'000) continue;
    ASSERT_EQ(shares, (std::array{Share::kMajority, Share::kAtLeastAverage, Share::kBelowAverage}));
  }
}

}  // namespace
}  // namespace shardnat::router
