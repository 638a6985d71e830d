#include "wire/flap_damper.h"

#include <gtest/gtest.h>

namespace shardnat::wire {
namespace {

TEST(FlapDamperTest, HoldDownGrowsWithEachRecurrenceAndResetsAfterAStablePeriod) {
  FlapDamper damper(1s);
  Time now;
  for (const Duration expected : {5s, 30s, 180s, 300s, 300s}) {
    damper.RecordDegradation(now);
    EXPECT_EQ(damper.RecordRecovery(now += 2s), expected);
    EXPECT_TRUE(damper.IsHeldDown(now + expected - 1ms));
    EXPECT_FALSE(damper.IsHeldDown(now += expected));
  }
  damper.RecordDegradation(now += 61s);
  EXPECT_EQ(damper.RecordRecovery(now), 5s);
}

TEST(FlapDamperTest, DegradationDuringAHoldDownOnlyRestartsIt) {
  FlapDamper damper(1s);
  for (const Duration time : {0s, 3s, 6s}) {
    damper.RecordDegradation(Time(time));
    EXPECT_EQ(damper.RecordRecovery(Time(time + 1s)), 5s);
  }
}

TEST(FlapDamperTest, OnlyFrequentOrLongFailuresCauseAHoldDown) {
  FlapDamper damper(1s);
  for (const Duration time : {0s, 3s, 6s, 9s, 10s}) {
    damper.RecordFailure(Time(time));
    EXPECT_EQ(damper.RecordRecovery(Time(time + 50ms)), time == 10s ? 5s : 0s);
  }
  damper.RecordFailure(Time(1h));
  EXPECT_EQ(damper.RecordRecovery(Time(1h + 500ms)), 5s);
}

}  // namespace
}  // namespace shardnat::wire
