#include "nat/outage_history.h"

#include <gtest/gtest.h>

namespace shardnat::nat {
namespace {

void RecordOutage(OutageHistory& history, Duration start, Duration end) {
  for (Duration time = start; time <= end; time += 100ms) history.RecordOutage(Time(time));
}

TEST(OutageHistoryTest, DelaysByTwiceTheLengthOfLaterOutagesButNotBeyondTheirEnd) {
  OutageHistory history;
  RecordOutage(history, 100s, 105s);
  EXPECT_EQ(history.GetIdleStart(Time(10s), 0), Time(20s));
  EXPECT_EQ(history.GetIdleStart(Time(98s), 0), Time(105s));
  EXPECT_EQ(history.GetIdleStart(Time(106s), 0), Time(106s));
  RecordOutage(history, 130s, 131s);
  EXPECT_EQ(history.GetIdleStart(Time(10s), 0), Time(22s));
  EXPECT_EQ(history.GetIdleStart(Time(106s), 0), Time(108s));
}

TEST(OutageHistoryTest, OutageOfARouterConcernsOnlyItsSessions) {
  OutageHistory history;
  for (const Duration time : {20s, 21s, 22s}) history.RecordRouterOutage(Time(time), 7);
  EXPECT_EQ(history.GetIdleStart(Time(10s), 7), Time(14s));
  EXPECT_EQ(history.GetIdleStart(Time(10s), 8), Time(10s));
}

}  // namespace
}  // namespace shardnat::nat
