#include "load/faults/steal_time.h"

#include <gtest/gtest.h>

#include <sstream>

namespace shardnat::load {
namespace {

TEST(StealTimeTest, ReadsTheTotalOfAllCpus) {
  std::istringstream statistics("cpu  10 20 30 40 50 60 70 80 90 100\ncpu0 1 2 3 4 5 6 7 8 9 10\n");
  EXPECT_EQ(ParseStealTicks(statistics), 80);
}

TEST(StealTimeTest, MergedRecordHasTheWorstMachine) {
  RunRecord total{.resources = {{.steal_seconds = 2}, {.steal_seconds = 0}}};
  MergeRecord({.resources = {{.steal_seconds = 1}, {.steal_seconds = 3}}}, total);
  EXPECT_EQ(total.resources[0].steal_seconds, 2);
  EXPECT_EQ(total.resources[1].steal_seconds, 3);
}

}  // namespace
}  // namespace shardnat::load
