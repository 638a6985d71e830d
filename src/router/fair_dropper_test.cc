#include "router/fair_dropper.h"

#include <gtest/gtest.h>

namespace shardnat::router {
namespace {

TEST(FairDropperTest, DropsOnlyTheAccountThatFloodsNow) {
  FairDropper dropper;
  for (int index = 0; index < 200'000; ++index) ASSERT_TRUE(dropper.ShouldDrop(1));
  for (int index = 0; index < 50'000; ++index) dropper.ShouldDrop(100);
  for (int index = 0; index < 200'000; ++index) {
    ASSERT_TRUE(dropper.ShouldDrop(100));
    ASSERT_FALSE(dropper.ShouldDrop(index % 20));
  }
}

}  // namespace
}  // namespace shardnat::router
