#include "slice/arrival_times.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace shardnat::slice {
namespace {

TEST(ArrivalTimesTest, EarliestTimeMatchesASortedSetInAnyOrderOfRemoval) {
  Random random(1);
  ArrivalTimes times;
  std::multiset<Time> expected_times;
  for (int step = 0; step < 20'000; ++step) {
    if (expected_times.size() <= random.DrawBelow(12)) {
      const Time time(Duration(random.DrawBelow(16)));
      expected_times.insert(time);
      times.AddPacket({.arrival_time = time});
    } else {
      const auto time = std::next(expected_times.begin(), random.DrawBelow(expected_times.size()));
      times.RemovePacket({.arrival_time = *time});
      expected_times.erase(time);
    }
    ASSERT_EQ(times.GetEarliestTime(), expected_times.empty() ? kNever : *expected_times.begin());
  }
}

}  // namespace
}  // namespace shardnat::slice
