#include "shard/uplink_monitor.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

absl::Status GetStatusAfterLosingEveryNthProbe(int period) {
  UplinkMonitor monitor;
  for (int index = 1; index <= 300; ++index) {
    monitor.RecordProbe(index % period == 0 ? absl::UnavailableError("lost") : absl::OkStatus());
  }
  return monitor.status();
}

TEST(UplinkMonitorTest, GatewayThatIgnoresEveryFifthPingIsHealthy) {
  EXPECT_EQ(GetStatusAfterLosingEveryNthProbe(5), absl::OkStatus());
}

TEST(UplinkMonitorTest, UplinkThatLosesEveryThirdPingIsLossy) {
  EXPECT_EQ(GetStatusAfterLosingEveryNthProbe(3).code(), absl::StatusCode::kDataLoss);
}

}  // namespace
}  // namespace shardnat::shard
