#include "host/flow_cache.h"

#include <gtest/gtest.h>

namespace shardnat::host {
namespace {

packet::FlowKey MakeFlow(uint16_t port) { return {.inside = {{}, port}}; }

TEST(FlowCacheTest, KeepsTheActiveFlowWithinItsCapacity) {
  FlowCache cache(10);
  cache.Insert(MakeFlow(0), SliceId{7});
  for (uint16_t port = 1; port < 100; ++port) {
    cache.Insert(MakeFlow(port), SliceId{1});
    ASSERT_EQ(cache.FindSlice(MakeFlow(0)), SliceId{7});
    ASSERT_LE(cache.GetSize(), 10);
  }
}

TEST(FlowCacheTest, EvictsIdleFlows) {
  FlowCache cache(10);
  cache.Insert(MakeFlow(0), SliceId{7});
  cache.Insert(MakeFlow(1), SliceId{7});
  for (Time now{}; now < Time(10min); now += 1min) {
    cache.EvictIdleEntries(now);
    ASSERT_TRUE(cache.FindSlice(MakeFlow(0)));
  }
  EXPECT_FALSE(cache.FindSlice(MakeFlow(1)));
}

}  // namespace
}  // namespace shardnat::host
