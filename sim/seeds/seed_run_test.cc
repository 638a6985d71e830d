#include "sim/seeds/seed_run.h"

#include <gtest/gtest.h>

#include <sstream>

namespace shardnat::sim {
namespace {

size_t HashTrace(uint64_t seed) {
  std::ostringstream trace;
  RunSeed(seed, TraceLevel::kFrames, trace);
  return std::hash<std::string>()(trace.str());
}

TEST(SeedRunTest, SeedReplaysEveryFrameExactly) {
  size_t previous_hash = 0;
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    const size_t hash = HashTrace(seed);
    EXPECT_EQ(HashTrace(seed), hash) << "seed " << seed;
    EXPECT_NE(std::exchange(previous_hash, hash), hash);
  }
}

TEST(SeedRunTest, TracingDoesNotChangeTheRun) {
  std::ostringstream trace;
  EXPECT_EQ(RunSeed(5).counters, RunSeed(5, TraceLevel::kFrames, trace).counters);
}

}  // namespace
}  // namespace shardnat::sim
