#include "usage/copy_allowance.h"

#include <gtest/gtest.h>

namespace shardnat::usage {
namespace {

constexpr uint64_t kGigabyte = 1'000'000'000;

TEST(CopyAllowanceTest, HostThatMarksAllPacketsAsCopiesPaysForAlmostAll) {
  CopyAllowance allowance;
  uint64_t billed_bytes = 0;
  for (int index = 0; index < 900; ++index) {
    billed_bytes += allowance.GetBilledBytes(Time() + index * 4s, 0, kGigabyte);
  }
  EXPECT_GT(billed_bytes, 900 * kGigabyte - kGigabyte / 4);
}

TEST(CopyAllowanceTest, ReplayOfFullRingsInEachMinuteOfABusyHostIsFree) {
  CopyAllowance allowance;
  for (int index = 0; index < 900; ++index) {
    const uint64_t copied_bytes = index % 15 == 0 ? 96 << 20 : 0;
    ASSERT_EQ(allowance.GetBilledBytes(Time() + index * 4s, kGigabyte, copied_bytes), kGigabyte);
  }
}

}  // namespace
}  // namespace shardnat::usage
