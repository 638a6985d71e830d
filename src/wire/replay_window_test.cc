#include "wire/replay_window.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace shardnat::wire {
namespace {

TEST(ReplayWindowTest, AgreesWithASetOfAllCounters) {
  Random random(1);
  ReplayWindow window;
  std::set<uint64_t> accepted;
  uint64_t highest = 10'000;
  ASSERT_TRUE(window.Insert(*accepted.insert(highest).first));
  for (int step = 0; step < 100'000; ++step) {
    const uint64_t counter =
        step % 1000 == 0 ? highest + random.DrawBelow(3000) : highest + 5 - random.DrawBelow(2200);
    const bool expected =
        counter + ReplayWindow::kSize > highest && accepted.insert(counter).second;
    ASSERT_EQ(window.Insert(counter), expected) << "counter " << counter;
    highest = std::max(highest, counter);
  }
}

}  // namespace
}  // namespace shardnat::wire
