#include "bpf/wakeup_state.h"

#include <gtest/gtest.h>

namespace shardnat::bpf {
namespace {

constexpr uint64_t kNowNs = 5'000'000;

TEST(WakeupStateTest, OnlyTheFirstRecordAfterEachReadWakesTheReader) {
  WakeupState state;
  for (int read_count = 0; read_count < 2; ++read_count) {
    EXPECT_TRUE(state.TakeWakeup(kNowNs, /*is_urgent=*/true));
    EXPECT_FALSE(state.TakeWakeup(kNowNs, /*is_urgent=*/true));
    state.StartRead();
    state.FinishRead(kNowNs, /*record_count=*/2);
  }
}

TEST(WakeupStateTest, RecordThatIsNotUrgentWaitsOnlyForAScheduledRead) {
  WakeupState state;
  state.FinishRead(kNowNs, /*record_count=*/0);
  EXPECT_TRUE(state.TakeWakeup(kNowNs, /*is_urgent=*/false));
  state.StartRead();
  state.FinishRead(kNowNs, /*record_count=*/1);
  ASSERT_EQ(state.GetNextReadTimeNs(), kNowNs + WakeupState::kMaxDelayNs);
  EXPECT_FALSE(state.TakeWakeup(state.GetNextReadTimeNs() - 1, /*is_urgent=*/false));
  EXPECT_TRUE(state.TakeWakeup(state.GetNextReadTimeNs(), /*is_urgent=*/false));
}

}  // namespace
}  // namespace shardnat::bpf
