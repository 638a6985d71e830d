#include "shard/admission_throttle.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

class AdmissionThrottleTest : public testing::Test {
 protected:
  // Offers 8,000 packets a second, and returns the rate that is allowed in the last 250 ms.
  double GetRateAfter(Duration duration, bool is_dropping, bool may_be_saturated = true) {
    size_t total_count = 0;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      throttle_.RecordPaths(now_, is_dropping, may_be_saturated);
      const size_t count = throttle_.GetAllowedCount(now_, 8);
      throttle_.RecordPackets(now_, count);
      if (now_ >= end_time - 250ms) total_count += count;
    }
    return 4.0 * static_cast<double>(total_count);
  }

  Time now_ = Time() + 1h;
  AdmissionThrottle throttle_;
};

TEST_F(AdmissionThrottleTest, NeitherDropsNorCongestionAloneStartALimit) {
  EXPECT_EQ(GetRateAfter(2s, /*is_dropping=*/false), 8000);
  EXPECT_EQ(GetRateAfter(2s, /*is_dropping=*/true, /*may_be_saturated=*/false), 8000);
}

TEST_F(AdmissionThrottleTest, LimitFallsToAnEighthAndHasNoEffectFiveSecondsAfterTheLastDrop) {
  EXPECT_NEAR(GetRateAfter(500ms, /*is_dropping=*/true), 6400, 50);
  EXPECT_NEAR(GetRateAfter(10s, /*is_dropping=*/true), 1000, 50);
  EXPECT_LT(GetRateAfter(1s, /*is_dropping=*/false), 1250);
  EXPECT_EQ(GetRateAfter(4s, /*is_dropping=*/false), 8000);
}

}  // namespace
}  // namespace shardnat::shard
