#include "base/outage_history.h"

#include <gtest/gtest.h>

namespace shardnat {
namespace {

void RecordOutage(OutageHistory& history, Duration start, Duration end) {
  for (Duration time = start; time <= end; time += 100ms) history.RecordOutage(Time(time));
}

TEST(OutageHistoryTest, DelaysByTwiceTheLengthOfLaterOutagesButNotBeyondTheirEnd) {
  OutageHistory history;
  RecordOutage(history, 100s, 105s);
  EXPECT_EQ(history.GetDelay(Time(10s)), 10s);
  EXPECT_EQ(history.GetDelay(Time(98s)), 7s);
  EXPECT_EQ(history.GetDelay(Time(106s)), 0s);
  RecordOutage(history, 130s, 131s);
  EXPECT_EQ(history.GetDelay(Time(10s)), 12s);
  EXPECT_EQ(history.GetDelay(Time(106s)), 2s);
}

}  // namespace
}  // namespace shardnat
