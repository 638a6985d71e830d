#include "usage/step_detector.h"

#include <gtest/gtest.h>

#include "usage/inventory.h"

namespace shardnat::usage {
namespace {

constexpr Minute kBootMinute = 30'000'000;

class StepDetectorTest : public testing::Test {
 protected:
  std::optional<Minute> AddReading(Duration uptime, Duration clock_error) {
    detector_.AddReading(GetStartTime(kBootMinute) + uptime + clock_error, Time() + uptime);
    return detector_.GetStepMinute();
  }

  StepDetector detector_{GetStartTime(kBootMinute), Time()};
};

TEST_F(StepDetectorTest, ForwardStepIsReportedUntilItsCorrection) {
  EXPECT_EQ(AddReading(4min, 1min), std::nullopt);
  EXPECT_EQ(AddReading(5min, 720h), kBootMinute + 6);
  EXPECT_EQ(AddReading(23h, 720h), kBootMinute + 6);
  EXPECT_EQ(AddReading(23h + 4s, 0s), std::nullopt);
}

TEST_F(StepDetectorTest, StepIsConfirmedAfterItsSizeOrOneDay) {
  EXPECT_EQ(AddReading(1min, 5min), kBootMinute + 1);
  EXPECT_EQ(AddReading(6min - 1s, 5min), kBootMinute + 1);
  EXPECT_EQ(AddReading(6min, 5min), std::nullopt);
  EXPECT_EQ(AddReading(1h, 720h), kBootMinute + 65);
  EXPECT_EQ(AddReading(25h, 720h), std::nullopt);
}

TEST_F(StepDetectorTest, CorrectionOfABackwardStepIsNoForwardStep) {
  EXPECT_EQ(AddReading(1min, -720h), std::nullopt);
  EXPECT_EQ(AddReading(20h, -720h), std::nullopt);
  EXPECT_EQ(AddReading(20h + 4s, 0s), std::nullopt);
}

TEST_F(StepDetectorTest, SecondStepRestartsTheDelay) {
  EXPECT_EQ(AddReading(1min, -720h), std::nullopt);
  EXPECT_EQ(AddReading(23h, 10h), kBootMinute + 23 * 60);
  EXPECT_EQ(AddReading(32h, 10h), kBootMinute + 23 * 60);
}

TEST(CommonStepTest, NeedsMoreThanHalfOfTheShards) {
  Inventories inventories = {{ShardId{0}, {.step_minute = 7}}, {ShardId{1}, {}}};
  EXPECT_EQ(FindCommonStepMinute(inventories), UINT32_MAX);
  inventories[ShardId{2}] = ParseInventory(ToJson(Inventory{.step_minute = 9})).value();
  EXPECT_EQ(FindCommonStepMinute(inventories), 9);
}

}  // namespace
}  // namespace shardnat::usage
