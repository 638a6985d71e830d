#include "wire/worker_monitor.h"

#include <gtest/gtest.h>

namespace shardnat::wire {
namespace {

TEST(WorkerMonitorTest, BackloggedDeviceInputIsStaleForOneSecondAfterAStall) {
  WorkerMonitor monitor({});
  monitor.RecordActivity(Time(0s));
  monitor.SetDeadline(Time(10ms));
  monitor.RecordActivity(Time(100s));
  monitor.RecordPoll(Time(100s), InputState::kBacklogged);
  EXPECT_TRUE(monitor.IsDeviceInputStale(Time(100s + 900ms)));
  EXPECT_FALSE(monitor.IsDeviceInputStale(Time(101s)));
}

}  // namespace
}  // namespace shardnat::wire
