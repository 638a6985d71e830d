#include "load/command/cpu_partition.h"

#include <gtest/gtest.h>

namespace shardnat::load {
namespace {

TEST(CpuPartitionTest, ReservesAtMostHalfOfTheCpusUntilItsDestruction) {
  const int cpu_count = CpuPartition().GetCpuCount();
  {
    CpuPartition partition;
    EXPECT_TRUE(partition.ReserveGeneratorCpus(cpu_count / 2 + 1).empty());
    const int expected_count = cpu_count / 2;
    EXPECT_EQ(std::ssize(partition.ReserveGeneratorCpus(cpu_count / 2)), expected_count);
    EXPECT_EQ(CpuPartition().GetCpuCount(), cpu_count - expected_count);
  }
  EXPECT_EQ(CpuPartition().GetCpuCount(), cpu_count);
}

}  // namespace
}  // namespace shardnat::load
