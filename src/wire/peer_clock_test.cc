#include "wire/peer_clock.h"

#include <gtest/gtest.h>

namespace shardnat::wire {
namespace {

constexpr Time kStart{1000s};

TEST(PeerClockTest, AssumesASlowerClockAfterTheSampleAndAFasterOneBefore) {
  PeerClock clock;
  clock.RecordTimestamp(kStart, 5000);
  EXPECT_EQ(clock.GetLowerBound(kStart), 5000);
  EXPECT_EQ(clock.GetLowerBound(kStart + 1600ms), 6500);
  EXPECT_EQ(clock.GetLowerBound(kStart - 1600ms), 3300);
}

TEST(PeerClockTest, IgnoresADelayedTimestampAcrossTheWraparound) {
  PeerClock clock;
  clock.RecordTimestamp(kStart, 0xffff'fff0);
  clock.RecordTimestamp(kStart + 800ms, 0xffff'ffff);
  EXPECT_EQ(clock.GetLowerBound(kStart + 800ms), 750 - 16);
  clock.RecordTimestamp(kStart + 800ms, 780);
  EXPECT_EQ(clock.GetLowerBound(kStart + 800ms), 780);
}

TEST(PeerClockTest, FollowsAClockThatHadStopped) {
  PeerClock clock;
  clock.RecordTimestamp(kStart, 5000);
  clock.RecordTimestamp(kStart + 60s, 5010);
  EXPECT_EQ(clock.GetLowerBound(kStart + 60s), 5010);
}

}  // namespace
}  // namespace shardnat::wire
