#include "tunnel/stall_detector.h"

#include <gtest/gtest.h>

namespace shardnat::tunnel {
namespace {

TEST(StallDetectorTest, InputIsStaleFromALongStallUntilDrained) {
  StallDetector detector(900ms);
  EXPECT_FALSE(detector.IsInputStale(Time(0s)));
  EXPECT_FALSE(detector.IsInputStale(Time(800ms)));
  const Time now(1800ms);
  EXPECT_TRUE(detector.IsInputStale(now));
  EXPECT_TRUE(detector.RecordPoll(now, InputState::kDrained));
  EXPECT_FALSE(detector.RecordPoll(now, InputState::kDrained));
  EXPECT_FALSE(detector.IsInputStale(now));
}

TEST(StallDetectorTest, BackloggedInputIsStaleForOneSecondAfterAStall) {
  StallDetector detector(900ms);
  detector.RecordPoll(Time(0s), InputState::kDrained);
  detector.RecordPoll(Time(100s), InputState::kBacklogged);
  EXPECT_TRUE(detector.IsInputStale(Time(100s + 900ms)));
  EXPECT_FALSE(detector.IsInputStale(Time(101s)));
}

}  // namespace
}  // namespace shardnat::tunnel
