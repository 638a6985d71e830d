#include "load/traffic/timer_queue.h"

#include <gtest/gtest.h>

#include "load/workload/random_stream.h"

namespace shardnat::load {
namespace {

TEST(TimerQueueTest, EveryTimerExpiresWithinOneTickOfItsTime) {
  constexpr int kTimerCount = 20'000;
  TimerQueue<Micros> queue;
  RandomStream random;
  int added_count = 0;
  const auto add_timer = [&](Micros now) {
    const Micros time = now + Micros(1 + random.DrawBelow(2'000'000));
    if (added_count++ < kTimerCount) queue.AddTimer(time, time);
  };
  for (int index = 0; index < 1000; ++index) add_timer(0s);
  int expired_count = 0;
  std::vector<Micros> timers;
  for (Micros now = 0s; now < 60s; now = queue.GetNextExpiry()) {
    while (queue.PopExpiredTimers(now, timers)) {
      for (const Micros time : timers) {
        ASSERT_TRUE((Interval{time, time + kTimerTick}.Contains(now)));
        ++expired_count;
        add_timer(now);
      }
    }
  }
  EXPECT_EQ(expired_count, kTimerCount);
}

}  // namespace
}  // namespace shardnat::load
