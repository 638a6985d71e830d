#include "sim/seeds/seed_run.h"

#include <gtest/gtest.h>

#include <sstream>

namespace shardnat::sim {
namespace {

size_t HashTrace(uint64_t seed, bool is_routed) {
  std::ostringstream trace;
  RunSeed(seed, is_routed, TraceLevel::kFrames, trace);
  return std::hash<std::string>()(trace.str());
}

// The parameter selects the routed data path.
using SeedRunTest = testing::TestWithParam<bool>;
INSTANTIATE_TEST_SUITE_P(DataPaths, SeedRunTest, testing::Bool());

TEST_P(SeedRunTest, SeedReplaysEveryFrameExactly) {
  size_t previous_hash = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const size_t hash = HashTrace(seed, GetParam());
    EXPECT_EQ(HashTrace(seed, GetParam()), hash) << "seed " << seed;
    EXPECT_NE(std::exchange(previous_hash, hash), hash);
  }
}

TEST_P(SeedRunTest, TracingDoesNotChangeTheRun) {
  std::ostringstream trace;
  EXPECT_EQ(RunSeed(5, GetParam()).counters,
            RunSeed(5, GetParam(), TraceLevel::kFrames, trace).counters);
}

}  // namespace
}  // namespace shardnat::sim
