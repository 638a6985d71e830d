#include "load/workload/random_stream.h"

#include <gtest/gtest.h>

namespace shardnat::load {
namespace {

constexpr int kDrawCount = 200'000;

TEST(RandomStreamTest, DistributionsHaveTheirMean) {
  RandomStream random(1);
  for (const Distribution& distribution :
       {Distribution{Distribution::Kind::kExponential, 30},
        Distribution{Distribution::Kind::kLognormal, 25, 1.5, 60}}) {
    double sum = 0;
    for (int count = 0; count < kDrawCount; ++count) sum += distribution.DrawValue(random);
    EXPECT_NEAR(sum / kDrawCount, distribution.GetMean(), 0.3);
  }
}

TEST(RandomStreamTest, ZipfChoiceFollowsTheRanks) {
  RandomStream random(1);
  const WeightedChoice choice(ComputeZipfWeights(3, 1));
  std::vector<double> shares(3);
  for (int count = 0; count < kDrawCount; ++count)
    shares[choice.DrawIndex(random)] += 1.0 / kDrawCount;
  EXPECT_NEAR(shares[0], 6.0 / 11, 0.005);
  EXPECT_NEAR(shares[2], 2.0 / 11, 0.005);
}

}  // namespace
}  // namespace shardnat::load
