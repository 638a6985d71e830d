#include "os/scheduling.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <thread>

namespace shardnat::os {
namespace {

int CountAllowedCpus() {
  cpu_set_t cpus;
  return sched_getaffinity(0, sizeof(cpus), &cpus) == 0 ? CPU_COUNT(&cpus) : 0;
}

TEST(SchedulingTest, ExcludedCpuRemainsAvailableForPinning) {
  const int cpu_count = CountAllowedCpus();
  if (cpu_count < 2) GTEST_SKIP() << "the test needs 2 CPUs";
  std::thread([&] {
    const int cpu = sched_getcpu();
    ASSERT_TRUE(ExcludeThreadFromCpus({&cpu, 1}, /*min_remaining_count=*/cpu_count).ok());
    EXPECT_EQ(CountAllowedCpus(), cpu_count);
    ASSERT_TRUE(ExcludeThreadFromCpus({&cpu, 1}, /*min_remaining_count=*/1).ok());
    EXPECT_EQ(CountAllowedCpus(), cpu_count - 1);
    EXPECT_NE(sched_getcpu(), cpu);
    ASSERT_TRUE(PinThreadToCpu(cpu).ok());
    EXPECT_EQ(sched_getcpu(), cpu);
  }).join();
}

}  // namespace
}  // namespace shardnat::os
