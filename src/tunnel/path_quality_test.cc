#include "tunnel/path_quality.h"

#include <gtest/gtest.h>

#include <utility>

namespace shardnat::tunnel {
namespace {

class PathQualityTest : public testing::Test {
 protected:
  struct Path {
    Duration round_trip = 1ms;
    uint32_t loss_percent = 0;  // Of datagrams.
    bool is_silent = false;
  };

  // Each 10 ms, sends 100 datagrams and a probe.
  void RunFor(Duration duration, const Path& path) {
    for (const Time end = now_ + duration; now_ < end; now_ += 10ms) {
      quality_.RecordProbe(now_);
      ++unanswered_count_;
      if (path.is_silent) continue;
      quality_.RecordDatagrams(100, path.loss_percent);
      quality_.RecordEcho(now_, path.round_trip, std::exchange(unanswered_count_, 0));
    }
  }
  double MeasureSecondsUntilHealthy() {
    const Time start_time = now_;
    while (IsDegraded()) RunFor(10ms, {});
    return ToSeconds(now_ - start_time);
  }
  bool IsDegraded() const { return quality_.IsDegraded(now_); }

  Time now_{1000s};
  uint32_t unanswered_count_ = 0;
  PathQuality quality_{1s};
};

TEST_F(PathQualityTest, ToleratesSlightLossAndDelay) {
  RunFor(10s, {.round_trip = 50ms, .loss_percent = 2});
  EXPECT_FALSE(IsDegraded());
  EXPECT_FALSE(quality_.NeedsProbes(now_));
}

TEST_F(PathQualityTest, LongerHealthPeriodToleratesALongerRoundTrip) {
  quality_ = PathQuality(4s);
  RunFor(10s, {.round_trip = 200ms});
  EXPECT_FALSE(IsDegraded());
  RunFor(1s, {.round_trip = 201ms});
  EXPECT_TRUE(IsDegraded());
}

TEST_F(PathQualityTest, OutageOfAnyLengthCausesNoHoldDown) {
  for (const Duration length : {100ms, 600ms, 30'000ms}) {
    RunFor(1s, {});
    RunFor(length, {.is_silent = true});
    EXPECT_TRUE(IsDegraded());
    RunFor(10ms, {});
    EXPECT_FALSE(IsDegraded());
  }
}

TEST_F(PathQualityTest, LastingLossOrDelayIsHeldDownUntil5SecondsAfterItsEnd) {
  for (const Path path : {Path{.loss_percent = 3}, Path{.round_trip = 51ms}}) {
    RunFor(20s, {});
    RunFor(1s, path);
    for (int count = 0; count < 200; ++count) {
      ASSERT_TRUE(IsDegraded());
      RunFor(100ms, path);
    }
    EXPECT_NEAR(MeasureSecondsUntilHealthy(), 5, 0.3);
  }
}

TEST_F(PathQualityTest, IdlePathThatLosesEveryOtherProbeKeepsFailing) {
  RunFor(1s, {.loss_percent = 50});
  for (int count = 0; count < 20; ++count) {
    quality_.RecordProbe(now_ += 500ms);
    quality_.RecordProbe(now_ += 500ms);
    ASSERT_TRUE(quality_.IsFailing(now_)) << count;
    quality_.RecordEcho(now_, 1ms, 2);
  }
  RunFor(2500ms, {});
  EXPECT_FALSE(quality_.IsFailing(now_));
  EXPECT_TRUE(IsDegraded());
}

TEST_F(PathQualityTest, HoldDownGrowsWithEachRecurrenceAndIsThenForgotten) {
  for (const double expected_seconds : {5, 30, 180, 180}) {
    RunFor(1s, {.loss_percent = 50});
    EXPECT_NEAR(MeasureSecondsUntilHealthy(), expected_seconds, 0.6);
  }
  RunFor(10s, {});
  RunFor(1s, {.loss_percent = 50});
  EXPECT_NEAR(MeasureSecondsUntilHealthy(), 5, 0.3);
}

}  // namespace
}  // namespace shardnat::tunnel
