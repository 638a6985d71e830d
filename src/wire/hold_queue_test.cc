#include "wire/hold_queue.h"

#include <gtest/gtest.h>

#include <string>

namespace shardnat::wire {
namespace {

constexpr Time kStart{1h};
constexpr Account kAccount = 1;

class HoldQueueTest : public ::testing::Test {
 protected:
  // Each call overwrites the body of the previous frame.
  Frame MakeFrame(char label) {
    body_.assign(1000, label);
    return {.type = FrameType::kInbound, .body = body_};
  }

  int FillQueue(Account account) {
    int frame_count = 0;
    while (queue_.AppendFrame(kStart, MakeFrame('x'), account)) ++frame_count;
    return frame_count;
  }

  std::string PeekLabels(size_t max_count = SIZE_MAX) {
    std::string labels;
    for (const Frame& frame : queue_.PeekFrames(max_count)) labels += frame.body.back();
    return labels;
  }

  HoldBuffer buffer_{1'000'000};
  HoldQueue queue_{buffer_};
  std::vector<uint8_t> body_;
};

TEST_F(HoldQueueTest, KeepsCopiesInOrder) {
  for (const char label : {'a', 'b', 'c'}) {
    ASSERT_TRUE(queue_.AppendFrame(kStart + (label - 'a') * 1ms, MakeFrame(label), kAccount));
  }
  EXPECT_EQ(PeekLabels(2), "ab");
  queue_.RemoveOldestFrames(1);
  EXPECT_EQ(PeekLabels(), "bc");
  EXPECT_EQ(queue_.GetOldestArrival(), kStart + 1ms);
}

TEST_F(HoldQueueTest, ReturnedFramesPrecedeAppendedOnesAndKeepTheirOrder) {
  ASSERT_TRUE(queue_.AppendFrame(kStart, MakeFrame('x'), kAccount));
  ASSERT_TRUE(queue_.AppendFrame(kStart, MakeFrame('c'), kAccount));
  queue_.RemoveOldestFrames(1);
  ASSERT_TRUE(queue_.ReturnFrame(kStart + 1ms, MakeFrame('a'), kAccount));
  ASSERT_TRUE(queue_.ReturnFrame(kStart + 1ms, MakeFrame('b'), kAccount));
  EXPECT_EQ(PeekLabels(), "abc");
  EXPECT_EQ(queue_.GetOldestArrival(), kStart);
}

TEST_F(HoldQueueTest, PeekEndsBeforeARecentCopy) {
  for (const char label : {'a', 'b', 'c', 'd'}) {
    Frame frame = MakeFrame(label);
    frame.history.is_replayed = label == 'a' || label == 'c';
    ASSERT_TRUE(queue_.AppendFrame(kStart + (label - 'a') * 1ms, frame, kAccount));
  }
  EXPECT_EQ(queue_.PeekFrames(4, kStart - 1ms).size(), 0);
  EXPECT_EQ(queue_.PeekFrames(4, kStart).size(), 2);
  EXPECT_EQ(queue_.PeekFrames(4, kStart + 2ms).size(), 4);
}

TEST_F(HoldQueueTest, EachAccountGetsHalfOfTheFreeBytes) {
  EXPECT_NEAR(FillQueue(1), 475, 25);
  EXPECT_FALSE(queue_.ReturnFrame(kStart, MakeFrame('x'), 1));
  EXPECT_NEAR(FillQueue(2), 237, 13);
}

TEST_F(HoldQueueTest, RemovedFramesAreNoLongerCharged) {
  const int frame_count = FillQueue(kAccount);
  queue_.RemoveOldestFrames(frame_count);
  EXPECT_EQ(FillQueue(kAccount), frame_count);
}

}  // namespace
}  // namespace shardnat::wire
