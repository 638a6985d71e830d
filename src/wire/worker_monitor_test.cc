#include "wire/worker_monitor.h"

#include <gtest/gtest.h>

namespace shardnat::wire {
namespace {

TEST(WorkerMonitorTest, BacklogOfOtherInputsDoesNotExcuseSilenceOnThePrimarySocket) {
  WorkerMonitor monitor({});
  const Time now(1000s);
  monitor.RecordPoll(now, InputState::kPrimaryDrained);
  EXPECT_FALSE(monitor.MayHaveMissedInput(now, SocketIndex::kPrimary, 15ms));
  EXPECT_TRUE(monitor.MayHaveMissedInput(now, SocketIndex::kSecondary, 15ms));
  monitor.RecordPoll(now, InputState::kBacklogged);
  EXPECT_TRUE(monitor.MayHaveMissedInput(now, SocketIndex::kPrimary, 15ms));
}

}  // namespace
}  // namespace shardnat::wire
