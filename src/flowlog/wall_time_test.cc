#include "flowlog/wall_time.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/time.h"

namespace shardnat::flowlog {
namespace {

TEST(WallTimeTest, TimeWithoutFractionDenotesWholeSecond) {
  for (const char* text :
       {"2025-01-31T12:00:00Z", "2025-01-31T13:00:00+01:00", "1738324800",
        "2025-01-31 12:00:00+00:00", "2025-01-31 12:00:00 UTC", "2025-01-31 07:00:00 -0500",
        "Fri, 31 Jan 2025 17:30:00 +0530", "Fri, 31 Jan 2025 12:00:00 GMT",
        "31/Jan/2025:13:00:00 +0100", "[31/Jan/2025:13:00:00 +0100]",
        "Fri, 31 Jan 2025 07:00:00 -0500 (E.S.T.)", "31 Jan 2025 12:00:00 +0000"}) {
    const auto range = ParseWallTime(text);
    ASSERT_TRUE(range.ok()) << text;
    EXPECT_EQ(FormatWallTime(range->first), "2025-01-31T12:00:00.000Z");
    EXPECT_EQ(range->last - range->first, 999ms);
  }
}

TEST(WallTimeTest, TimeWithFractionIsExact) {
  for (const char* text : {"2025-01-31T12:00:00.123Z", "1738324800.123"}) {
    const auto range = ParseWallTime(text);
    ASSERT_TRUE(range.ok()) << text;
    EXPECT_EQ(FormatWallTime(range->first), "2025-01-31T12:00:00.123Z");
    EXPECT_EQ(range->last, range->first);
  }
}

TEST(WallTimeTest, RejectsAmbiguousAndInvalidTimes) {
  for (const char* text :
       {"", "2025-01-31T12:00:00", "1738324800123", "-1", "nan", "infinite-future",
        "2025-01-31 12:00:00", "2025-01-31 12:00:00 CST", "2025-01-31 12:00:00 GMT+1",
        "01/02/2025:12:00:00 +0000", "[", "[]", ")", "Fri, 31 Jan 2025 07:00:00 (EST)"}) {
    EXPECT_FALSE(ParseWallTime(text).ok()) << text;
  }
}

}  // namespace
}  // namespace shardnat::flowlog
