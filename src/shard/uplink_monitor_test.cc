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

TEST(UplinkMonitorTest, LossCountsOnlyAgainstAnUplinkThatIsKnownToBeBetter) {
  const auto make_report = [](int probe_count, int loss_period) {
    UplinkMonitor monitor;
    for (int index = 1; index <= probe_count; ++index) {
      monitor.RecordProbe(index % loss_period == 0 ? absl::UnavailableError("lost")
                                                   : absl::OkStatus());
    }
    return monitor.GetReport();
  };
  const replication::UplinkReport lossy = make_report(300, 3);
  EXPECT_TRUE(lossy.IsLossierThan(make_report(300, 20)));
  EXPECT_FALSE(lossy.IsLossierThan(make_report(300, 5)));
  EXPECT_FALSE(lossy.IsLossierThan(make_report(10, 20)));
  EXPECT_FALSE(lossy.IsLossierThan({}));
}

// Loses the first ping, and `extra_loss_count` of the others.
void RecordLossyProbe(UplinkMonitor& monitor, int extra_loss_count) {
  const int count = monitor.GetExtraPingCount();
  monitor.RecordProbe(absl::UnavailableError("lost"), {},
                      {count, std::max(0, count - extra_loss_count)});
}

TEST(UplinkMonitorTest, OneAnswerToAnExtraPingPreventsSilence) {
  UplinkMonitor monitor;
  for (int index = 0; index < 1000; ++index) {
    RecordLossyProbe(monitor, /*extra_loss_count=*/9);
    ASSERT_TRUE(UplinkMonitor::IsUsable(monitor.status())) << index;
  }
  for (int index = 0; index < 5; ++index) RecordLossyProbe(monitor, /*extra_loss_count=*/10);
  EXPECT_FALSE(UplinkMonitor::IsUsable(monitor.status()));
  EXPECT_EQ(monitor.GetExtraPingCount(), 0);
}

TEST(UplinkMonitorTest, RequestsOfPeersCauseFewExtraPings) {
  UplinkMonitor monitor;
  int extra_count = 0;
  for (int index = 0; index < 2560; ++index) {
    monitor.StartMeasurement();
    const int count = monitor.GetExtraPingCount();
    extra_count += count;
    monitor.RecordProbe(absl::OkStatus(), {}, {count, count});
    ASSERT_FALSE(monitor.GetReport().HasFlag(replication::UplinkReport::kRequestsMeasurementFlag));
  }
  EXPECT_GT(extra_count, 0);
  EXPECT_LE(extra_count, 1600);
}

TEST(UplinkMonitorTest, MeasurementCountsOnlyAgainstAConcurrentOne) {
  const auto measure_clean_uplink = [](int probe_count) {
    UplinkMonitor monitor;
    monitor.StartMeasurement();
    for (int index = 0; index < probe_count; ++index) {
      const int count = monitor.GetExtraPingCount();
      monitor.RecordProbe(absl::OkStatus(), {}, {count, count});
    }
    return monitor.GetReport();
  };
  UplinkMonitor lossy;
  for (int index = 0; index < 7; ++index) RecordLossyProbe(lossy, /*extra_loss_count=*/3);
  EXPECT_TRUE(lossy.GetReport().IsLossierThan(measure_clean_uplink(6)));
  EXPECT_FALSE(lossy.GetReport().IsLossierThan(measure_clean_uplink(100)));
}

TEST(UplinkMonitorTest, MissingBgpSessionCountsOnlyOnceBothSessionsAreStable) {
  UplinkMonitor first;
  UplinkMonitor second;
  const auto is_shared_after = [&](int probe_count, const absl::Status& first_session,
                                   const absl::Status& second_session) {
    for (int index = 0; index < probe_count; ++index) {
      first.RecordProbe(absl::OkStatus(), {first_session});
      second.RecordProbe(absl::OkStatus(), {second_session});
    }
    return first.GetReport().MayShareBgpOutageWith(second.GetReport());
  };
  const absl::Status up;
  const absl::Status down = absl::FailedPreconditionError("no session");
  EXPECT_FALSE(is_shared_after(1, down, up));  // The first shard has started without one.
  EXPECT_FALSE(is_shared_after(200, up, up));
  EXPECT_TRUE(is_shared_after(30, down, up));
  EXPECT_FALSE(is_shared_after(200, down, down));
  EXPECT_TRUE(is_shared_after(90, down, up));
  EXPECT_FALSE(is_shared_after(20, down, up));
}

class BgpOutageTest : public testing::Test {
 protected:
  // Returns whether the first shard's outage may be shared after `duration`, in which it has no
  // session and the second shard has one, whose neighbor sent data at the start if `has_keepalive`.
  bool IsSharedAfter(Duration duration, bool has_keepalive) {
    if (has_keepalive) silence_ = 0s;
    for (; duration > 0s; duration -= UplinkMonitor::kProbeInterval) {
      silence_ += UplinkMonitor::kProbeInterval;
      first_.RecordProbe(absl::OkStatus(), missing_session_);
      second_.RecordProbe(absl::OkStatus(), {.silence = silence_});
    }
    return first_.GetReport().MayShareBgpOutageWith(second_.GetReport());
  }

  const BgpSession missing_session_{absl::FailedPreconditionError("no session")};
  UplinkMonitor first_;
  UplinkMonitor second_;
  Duration silence_{};
};

TEST_F(BgpOutageTest, KeepaliveOnAnOlderSessionShowsThatTheOutageIsLocal) {
  second_.RecordProbe(absl::OkStatus(), missing_session_);
  for (int index = 0; index < 10; ++index) {
    first_.RecordProbe(absl::OkStatus());
    second_.RecordProbe(absl::OkStatus());
  }
  EXPECT_TRUE(IsSharedAfter(900ms, /*has_keepalive=*/true));  // It may precede the outage.
  EXPECT_FALSE(IsSharedAfter(100ms, /*has_keepalive=*/true));
  EXPECT_FALSE(IsSharedAfter(5s, /*has_keepalive=*/false));
}

TEST_F(BgpOutageTest, KeepaliveOnASessionThatHasJustReturnedShowsNothing) {
  first_.RecordProbe(absl::OkStatus());
  second_.RecordProbe(absl::OkStatus());
  for (int index = 0; index < 20; ++index) {
    first_.RecordProbe(absl::OkStatus(), missing_session_);
    second_.RecordProbe(absl::OkStatus(), missing_session_);
  }
  for (int second = 0; second < 9; ++second) EXPECT_TRUE(IsSharedAfter(1s, /*has_keepalive=*/true));
  EXPECT_FALSE(IsSharedAfter(2s, /*has_keepalive=*/true));
}

}  // namespace
}  // namespace shardnat::shard
