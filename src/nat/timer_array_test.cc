#include "nat/timer_array.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/random.h"

namespace shardnat::nat {
namespace {

TEST(TimerArrayTest, SpreadsAPassOverItsTickUnlessItIsLate) {
  constexpr uint32_t kIdLimit = 6400;
  Arena arena;
  TimerArray timers(arena, kIdLimit);
  // Sessions that were created together have adjacent ids.
  for (uint32_t id = 0; id < kIdLimit; ++id) timers.SetTimer(id, id < 400 ? 5 : 50);
  size_t fired_count = 0;
  const auto count_timers = [&](std::span<const uint32_t> ids) { fired_count += ids.size(); };
  EXPECT_TRUE(timers.FireDueTimers(5, count_timers, 0.25));
  EXPECT_EQ(fired_count, 128);
  EXPECT_FALSE(timers.FireDueTimers(6, count_timers, 0));
  EXPECT_EQ(fired_count, 400);
}

TEST(TimerArrayTest, PacesScatteredTimersAlsoIfItSamplesTheirCount) {
  for (const uint32_t due_count : {400, 2000}) {
    constexpr uint32_t kIdStride = 32;
    Arena arena;
    TimerArray timers(arena, due_count * kIdStride);
    for (uint32_t index = 0; index < due_count; ++index) timers.SetTimer(index * kIdStride, 5);
    size_t fired_count = 0;
    const auto count_timers = [&](std::span<const uint32_t> ids) { fired_count += ids.size(); };
    for (uint32_t tenths = 1; tenths <= 8; ++tenths) {
      EXPECT_TRUE(timers.FireDueTimers(5, count_timers, tenths / 10.0));
      EXPECT_GE(fired_count, due_count * tenths / 10);
      EXPECT_LE(fired_count, due_count * tenths / 10 * 9 / 8 + 2);  // A block has 2 timers.
    }
  }
}

TEST(TimerArrayTest, FiresEachTimerAtItsDeadlineInBoundedSteps) {
  constexpr uint32_t kIdLimit = 20'000;
  Random random(1);
  Arena arena;
  TimerArray timers(arena, kIdLimit);
  std::vector<Tick> deadlines(kIdLimit, kNeverTick);
  for (Tick now = 1; now < 100; ++now) {
    for (int count = 0; count < 2000; ++count) {
      const uint32_t id = random.DrawBelow(kIdLimit);
      deadlines[id] = now + random.DrawBelow(20);
      timers.SetTimer(id, deadlines[id]);
      if (count % 10 == 0) {
        timers.CancelTimer(id);
        deadlines[id] = kNeverTick;
      }
    }
    const bool is_firing_all = now % 30 == 0;
    if (is_firing_all) timers.FireAllEarly();
    while (timers.GetNextDeadline() <= now) {
      timers.FireDueTimers(now, [&](std::span<const uint32_t> ids) {
        EXPECT_LT(ids.size(), 600);
        for (const uint32_t id : ids) {
          EXPECT_TRUE(is_firing_all ? deadlines[id] != kNeverTick : deadlines[id] == now);
          deadlines[id] = kNeverTick;
        }
      });
    }
    ASSERT_GT(*std::min_element(deadlines.begin(), deadlines.end()),
              is_firing_all ? kNeverTick - 1 : now);
  }
}

TEST(TimerArrayTest, RepeatedFireAllEarlyStarvesNoId) {
  constexpr uint32_t kIdLimit = 10'000;
  Arena arena;
  TimerArray timers(arena, kIdLimit);
  for (uint32_t id = 0; id < kIdLimit; ++id) timers.SetTimer(id, 50);
  std::vector<int> fired_counts(kIdLimit);
  const auto restart_timers = [&](std::span<const uint32_t> ids) {
    for (const uint32_t id : ids) {
      ++fired_counts[id];
      timers.SetTimer(id, 50);
    }
  };
  for (int step = 0; step < 30; ++step) {
    timers.FireAllEarly();
    timers.FireDueTimers(5, restart_timers);
  }
  EXPECT_GT(std::ranges::min(fired_counts), 0);

  // The ids that the running pass has left behind fire again.
  timers.FireAllEarly();
  std::ranges::fill(fired_counts, 0);
  while (timers.GetNextDeadline() <= 5) timers.FireDueTimers(5, restart_timers);
  EXPECT_GT(std::ranges::min(fired_counts), 0);
}

}  // namespace
}  // namespace shardnat::nat
