#include "slice/admission_throttle.h"

#include <gtest/gtest.h>

namespace shardnat::slice {
namespace {

// Polls with an exhausted budget for 1 s, while the queue changes by `step` in each poll.
bool IsSaturatedAfterPolls(int step) {
  AdmissionThrottle throttle(/*overload_threshold=*/10ms);
  for (int poll = 0; poll < 1000; ++poll) {
    const Time now = Time() + 1h + poll * 1ms;
    throttle.StartPoll(now, InputState::kBacklogged);
    throttle.FinishPoll(now, /*is_budget_exhausted=*/true, 2000 + poll * step);
  }
  return throttle.IsSaturated();
}

TEST(AdmissionThrottleTest, SaturatesOnlyIfTheQueueDoesNotShrink) {
  EXPECT_FALSE(IsSaturatedAfterPolls(-1));
  EXPECT_TRUE(IsSaturatedAfterPolls(0));
  EXPECT_TRUE(IsSaturatedAfterPolls(1));
}

}  // namespace
}  // namespace shardnat::slice
