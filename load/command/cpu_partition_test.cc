#include "load/command/cpu_partition.h"

#include <gtest/gtest.h>

namespace shardnat::load {
namespace {

TEST(CpuPartitionTest, ReservesAtMostAThirdOfTheCpusUntilItsDestruction) {
  const int cpu_count = CpuPartition().GetCpuCount();
  {
    CpuPartition partition;
    EXPECT_TRUE(partition.ReserveGeneratorCpus(cpu_count / 3 + 1).empty());
    // One of 5 CPUs is under a quarter.
    const int expected_count = cpu_count == 5 ? 0 : cpu_count / 3;
    EXPECT_EQ(std::ssize(partition.ReserveGeneratorCpus(cpu_count / 3)), expected_count);
    EXPECT_EQ(CpuPartition().GetCpuCount(), cpu_count - expected_count);
  }
  EXPECT_EQ(CpuPartition().GetCpuCount(), cpu_count);
}

}  // namespace
}  // namespace shardnat::load
