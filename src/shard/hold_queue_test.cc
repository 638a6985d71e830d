#include "shard/hold_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace shardnat::shard {
namespace {

constexpr Time kStart{1h};

class HoldQueueTest : public ::testing::Test {
 protected:
  // Each call overwrites the body of the previous frame.
  wire::Frame MakeFrame(char label) {
    body_.assign(1000, label);
    return {wire::FrameType::kInbound, 0, body_};
  }

  std::string PeekLabels(Time arrival = kNever, size_t max_count = SIZE_MAX) {
    std::string labels;
    for (const wire::Frame& frame : queue_.PeekFrames(arrival, max_count))
      labels += frame.body.back();
    return labels;
  }

  HoldQueue queue_{4500};
  std::vector<uint8_t> body_;
};

TEST_F(HoldQueueTest, SelectsCopiesByArrivalAndCount) {
  for (const char label : {'a', 'b', 'c'}) {
    ASSERT_TRUE(queue_.AppendFrame(kStart + (label - 'a') * 1ms, MakeFrame(label)));
  }
  EXPECT_EQ(PeekLabels(), "abc");
  EXPECT_EQ(PeekLabels(kStart + 1ms), "ab");
  EXPECT_EQ(PeekLabels(kNever, 1), "a");
}

TEST_F(HoldQueueTest, ReturnedFramesPrecedeAppendedOnesAndKeepTheirOrder) {
  ASSERT_TRUE(queue_.AppendFrame(kStart, MakeFrame('c')));
  ASSERT_TRUE(queue_.ReturnFrame(kStart + 1ms, MakeFrame('a')));
  ASSERT_TRUE(queue_.ReturnFrame(kStart + 1ms, MakeFrame('b')));
  EXPECT_EQ(PeekLabels(kStart), "abc");
}

TEST_F(HoldQueueTest, FullQueueRefusesFramesUntilOneIsRemoved) {
  for (const char label : {'a', 'b', 'c', 'd'})
    ASSERT_TRUE(queue_.AppendFrame(kStart, MakeFrame(label)));
  EXPECT_FALSE(queue_.AppendFrame(kStart, MakeFrame('x')));
  EXPECT_FALSE(queue_.ReturnFrame(kStart, MakeFrame('x')));
  queue_.RemoveOldestFrames(1);
  EXPECT_TRUE(queue_.AppendFrame(kStart, MakeFrame('e')));
  EXPECT_EQ(PeekLabels(), "bcde");
}

}  // namespace
}  // namespace shardnat::shard
