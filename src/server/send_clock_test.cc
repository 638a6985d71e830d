#include "server/send_clock.h"

#include <gtest/gtest.h>

#include "os/file.h"
#include "os/testing/temporary_directory.h"

namespace shardnat::server {
namespace {

constexpr Duration kUnixTime = 1'800'000'000s;

class SendClockTest : public testing::Test {
 protected:
  // Returns the first reading of a new run after a reboot.
  Duration ReadAfterReboot(Duration unix_time) const {
    return SendClock(path_, Time(5s), unix_time).GetOffset() + 5s;
  }

  os::TemporaryDirectory directory_;
  const std::filesystem::path path_ = directory_.GetPath() / "state/clock";
};

TEST_F(SendClockTest, NeverGoesBackWhateverTheCalendarSays) {
  SendClock clock(path_, Time(1000s), kUnixTime);
  ASSERT_TRUE(clock.SaveIfDue(Time(1000s)).ok());
  ASSERT_TRUE(clock.SaveIfDue(Time(1009s)).ok());
  for (const Duration error : std::initializer_list<Duration>{0s, -5s, -15s, -24h}) {
    EXPECT_GE(ReadAfterReboot(kUnixTime + 9s + error), kUnixTime + 9s);
    // Without a reboot, the clock neither goes back nor gains on the calendar.
    EXPECT_EQ(SendClock(path_, Time(1009s), kUnixTime + 9s + error).GetOffset(), clock.GetOffset());
  }
}

TEST_F(SendClockTest, RestartWritesTheFileOnlyIfItIsWrongOrOld) {
  ASSERT_TRUE(SendClock(path_, Time(0s), kUnixTime).SaveIfDue(Time(0s)).ok());
  const auto is_saved_at_start = [&](Time now, Duration unix_time) {
    const auto old_text = os::ReadFile(path_);
    EXPECT_TRUE(SendClock(path_, now, unix_time).SaveIfDue(now).ok());
    return os::ReadFile(path_) != old_text;
  };
  EXPECT_FALSE(is_saved_at_start(Time(11s), kUnixTime + 11s));
  EXPECT_TRUE(is_saved_at_start(Time(16s), kUnixTime + 16s));
  EXPECT_TRUE(is_saved_at_start(Time(17s), kUnixTime + 18s));
}

TEST_F(SendClockTest, LearnedOffsetIsSavedAtOnce) {
  SendClock clock(path_, Time(0s), kUnixTime);
  ASSERT_TRUE(clock.SaveIfDue(Time(0s)).ok());
  clock.SetOffset(kUnixTime + 1h);
  ASSERT_TRUE(clock.SaveIfDue(Time(1s)).ok());
  EXPECT_EQ(SendClock(path_, Time(2s), kUnixTime + 2s).GetOffset(), kUnixTime + 1h);
}

TEST_F(SendClockTest, FollowsTheCalendarWithoutAUsableFile) {
  EXPECT_EQ(ReadAfterReboot(kUnixTime), kUnixTime);
  ASSERT_TRUE(SendClock(path_, Time(0s), kUnixTime).SaveIfDue(Time(0s)).ok());
  EXPECT_EQ(ReadAfterReboot(kUnixTime + 1h), kUnixTime + 1h);
  ASSERT_TRUE(os::WriteFileAtomically(path_, "damaged").ok());
  EXPECT_EQ(ReadAfterReboot(kUnixTime), kUnixTime);
}

}  // namespace
}  // namespace shardnat::server
