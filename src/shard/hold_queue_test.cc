#include "shard/hold_queue.h"

#include <gtest/gtest.h>

namespace shardnat::shard {
namespace {

constexpr Time kStart{1s};

std::string TakeAllBytes(HoldQueue& queue) {
  std::string text;
  for (; !queue.IsEmpty(); queue.RemoveOldest())
    text += AsStringView(queue.GetOldest().input.GetView().bytes);
  return text;
}

int FillAccount(HoldQueue& queue, HoldQueue::Account account) {
  const std::string packet(1000 - sizeof(StoredInput), 'x');
  int count = 0;
  while (queue.AppendInput(kStart, {.bytes = AsBytes(packet)}, account)) ++count;
  return count;
}

TEST(HoldQueueTest, ReturnedInputPrecedesAppendedInputAndKeepsItsOrder) {
  HoldQueue queue(10'000);
  ASSERT_TRUE(queue.AppendInput(kStart, {.bytes = AsBytes("c")}, 1));
  ASSERT_TRUE(queue.ReturnInput(kStart + 1ms, {.bytes = AsBytes("a")}, 1));
  ASSERT_TRUE(queue.AppendInput(kStart + 1ms, {.bytes = AsBytes("d")}, 2));
  ASSERT_TRUE(queue.ReturnInput(kStart + 1ms, {.bytes = AsBytes("b")}, 2));
  EXPECT_EQ(queue.GetOldestArrival(), kStart);
  EXPECT_EQ(TakeAllBytes(queue), "abcd");
  EXPECT_EQ(queue.GetOldestArrival(), kNever);
}

TEST(HoldQueueTest, EachAccountGetsHalfOfTheFreeMemory) {
  HoldQueue queue(64'000);
  for (int round = 0; round < 2; ++round) {
    EXPECT_EQ(FillAccount(queue, HoldQueue::kUnsolicitedAccount), 32);
    EXPECT_EQ(FillAccount(queue, 1), 16);
    EXPECT_EQ(FillAccount(queue, 2), 8);
    TakeAllBytes(queue);
  }
}

}  // namespace
}  // namespace shardnat::shard
