#include "bpf/wakeup_state.h"

#include <gtest/gtest.h>

namespace shardnat::bpf {
namespace {

constexpr uint64_t kNowNs = 5'000'000;

TEST(WakeupStateTest, OnlyTheFirstRecordOfEachSleepWakesTheWorker) {
  WakeupState state;
  for (int sleep_count = 0; sleep_count < 2; ++sleep_count) {
    EXPECT_TRUE(state.TakeWakeup(kNowNs, /*is_deferrable=*/true));
    EXPECT_FALSE(state.TakeWakeup(kNowNs, /*is_deferrable=*/false));
    state.StartRead();
    EXPECT_TRUE(state.TryStartSleep());
  }
}

TEST(WakeupStateTest, RecordForARunningWorkerPreventsItsSleepInsteadOfWakingIt) {
  WakeupState state;
  state.StartRead();
  EXPECT_FALSE(state.TakeWakeup(kNowNs, /*is_deferrable=*/false));
  EXPECT_FALSE(state.TryStartSleep());
}

TEST(WakeupStateTest, DeferralAppliesToDeferrableRecordsUntilItsEndOrTheNextRead) {
  WakeupState state;
  const auto start_deferral = [&] {
    state.StartRead();
    state.DeferRecords(kNowNs + 1);
    EXPECT_FALSE(state.TakeWakeup(kNowNs, /*is_deferrable=*/true));
    EXPECT_TRUE(state.TryStartSleep());
    EXPECT_FALSE(state.TakeWakeup(kNowNs, /*is_deferrable=*/true));
  };
  start_deferral();
  EXPECT_TRUE(state.TakeWakeup(kNowNs, /*is_deferrable=*/false));
  start_deferral();
  EXPECT_TRUE(state.TakeWakeup(kNowNs + 1, /*is_deferrable=*/true));
  start_deferral();
  state.StartRead();
  EXPECT_TRUE(state.TryStartSleep());
  EXPECT_TRUE(state.TakeWakeup(kNowNs, /*is_deferrable=*/true));
}

}  // namespace
}  // namespace shardnat::bpf
