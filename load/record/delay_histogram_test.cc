#include "load/record/delay_histogram.h"

#include <gmock/gmock.h>

namespace shardnat::load {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(DelayHistogramTest, LowerBoundIsWithinASixteenthOfEveryDelay) {
  for (uint32_t delay_us = 0; delay_us < 16'000'000; delay_us += 1 + delay_us / 100) {
    DelayHistogram histogram;
    histogram.AddDelay(Micros(delay_us));
    const uint32_t bound = histogram.ListBuckets().at(0).first;
    ASSERT_LE(bound, delay_us);
    ASSERT_LE(delay_us - bound, bound / 16);
  }
}

TEST(DelayHistogramTest, SumsDelaysBeyondItsRangeInTheOuterBuckets) {
  DelayHistogram histogram;
  histogram.AddDelay(-1s);
  histogram.AddDelay(kNoTime);
  histogram += DelayHistogram(histogram);
  EXPECT_THAT(histogram.ListBuckets(), ElementsAre(Pair(0, 2), Pair(31 << 19, 2)));
}

}  // namespace
}  // namespace shardnat::load
