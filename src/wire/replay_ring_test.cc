#include "wire/replay_ring.h"

#include <gmock/gmock.h>

namespace shardnat::wire {
namespace {

// Returns the first byte of each bundle.
std::vector<int> DrainRing(ReplayRing& ring) {
  std::vector<int> values;
  ring.Drain([&](Time open_time, MutableBytes frames) {
    EXPECT_EQ(open_time, Time(frames[0] * 1s));
    values.push_back(frames[0]);
  });
  return values;
}

bool AppendBundle(ReplayRing& ring, uint8_t counter) {
  return ring.Append(counter, Time(counter * 1s), std::vector<uint8_t>(1000, counter));
}

TEST(ReplayRingTest, SkipsAcknowledgedBundles) {
  ReplayRing ring(1 << 20);
  for (uint8_t counter = 1; counter <= 100; ++counter) ASSERT_TRUE(AppendBundle(ring, counter));
  ring.Acknowledge(97);
  EXPECT_THAT(DrainRing(ring), ::testing::ElementsAre(98, 99, 100));
  for (uint8_t counter = 101; counter <= 102; ++counter) AppendBundle(ring, counter);
  EXPECT_THAT(DrainRing(ring), ::testing::ElementsAre(101, 102));
}

TEST(ReplayRingTest, DiscardsTheOldestBundlesAtItsBound) {
  ReplayRing ring(100'000);
  bool has_overflowed = false;
  for (uint8_t counter = 1; counter <= 250; ++counter) {
    has_overflowed |= !AppendBundle(ring, counter);
    ASSERT_LE(ring.GetByteCount(), 100'000);
  }
  EXPECT_TRUE(has_overflowed);
  const std::vector<int> values = DrainRing(ring);
  ASSERT_GT(values.size(), 60);
  EXPECT_EQ(values.front(), 251 - values.size());
}

}  // namespace
}  // namespace shardnat::wire
