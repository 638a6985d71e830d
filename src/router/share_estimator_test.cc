#include "router/share_estimator.h"

#include <gtest/gtest.h>

namespace shardnat::router {
namespace {

TEST(ShareEstimatorTest, ClassifiesAccountsByTheirRecentFrames) {
  ShareEstimator estimator;
  const auto count_frames = [&](uint64_t account, int frame_count) {
    for (int index = 1; index < frame_count; ++index) estimator.CountFrame({account});
    return estimator.CountFrame({account});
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

TEST(ShareEstimatorTest, CountsExactlyAndInBoundedMemoryBesideAMillionSenders) {
  ShareEstimator estimator;
  const ShareEstimator::Sender flood = {wire::GetAccount(TenantId{1})};
  for (uint32_t address = 0; address < 1'000'000; ++address) {
    estimator.CountFrame(flood);
    const ShareEstimator::Sender quiet = {wire::GetAccount(Ipv4Address{address})};
    ASSERT_EQ(estimator.GetFraction(quiet), 0);
    ASSERT_EQ(estimator.CountFrame(quiet), Share::kBelowAverage);
    ASSERT_LE(estimator.GetSenderCount(), ShareEstimator::kMaxFrameCount);
    if (address < 100'000) continue;  // Until the counts have reached their steady sum.
    ASSERT_EQ(estimator.CountFrame(quiet), Share::kBelowAverage);
  }
  estimator.AdvanceTime(Time(10s));
  EXPECT_EQ(estimator.GetSenderCount(), 0);
}

}  // namespace
}  // namespace shardnat::router
