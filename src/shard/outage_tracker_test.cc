#include "shard/outage_tracker.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

Time RecordOutage(OutageTracker& tracker, Duration start, Duration end) {
  for (Duration time = start; time < end; time += 100ms) tracker.RecordSymptom(Time(time));
  return tracker.RecordSymptom(Time(end));
}

TEST(OutageTrackerTest, SuspendsForTwiceTheLengthOfEachOutage) {
  OutageTracker tracker(1s);
  EXPECT_EQ(RecordOutage(tracker, 10s, 15s), Time(21s));
  EXPECT_EQ(RecordOutage(tracker, 30s, 31s), Time(33s));
}

TEST(OutageTrackerTest, PersistentSymptomsEndTheSuspension) {
  OutageTracker tracker(1s);
  EXPECT_EQ(RecordOutage(tracker, 0s, 1h), Time(OutageTracker::kMaxSuspension));
  EXPECT_EQ(tracker.RecordSymptom(Time(62min)), Time(62min + 1s));
}

}  // namespace
}  // namespace shardnat::shard
