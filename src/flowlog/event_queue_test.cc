#include "flowlog/event_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/resource.h>

#include "base/random.h"
#include "flowlog/record_codec.h"
#include "flowlog/segment_format.h"

namespace shardnat::flowlog {
namespace {

TEST(EventQueueTest, FullQueueDropsEventsAndNextCoverageStatesIt) {
  const ClockConverter clock;
  EventQueue queue(4, kRecordSize, clock);
  for (int second = 1; second <= 6; ++second) queue.ReportFlowEvent(Time(second * 1s), {});
  EXPECT_EQ(queue.GetDroppedCount(), 2);
  queue.PopEntries(queue.PeekEntries(3));
  queue.ReportCoverage(Time(7s), {});
  // The end of the ring is between the two remaining entries.
  const auto pop_record = [&] {
    const Bytes entries = queue.PeekEntries(3);
    const Record record = DecodeRecord(entries.last(kRecordSize)).value();
    queue.PopEntries(entries);
    return record;
  };
  EXPECT_EQ(GetTime(pop_record()), WallTime(4s));
  EXPECT_EQ(std::get<CoverageRecord>(pop_record()).last_loss_time, WallTime(6s));
  EXPECT_TRUE(queue.PeekEntries(3).empty());
}

TEST(EventQueueTest, ReleasedPagesHoldNoUnreadEvent) {
  constexpr size_t kCapacity = 1 << 16;
  const ClockConverter clock;
  EventQueue queue(kCapacity, kRecordSize, clock);
  for (int round = 0; round < 100; ++round) {
    const uint64_t dropped_count = queue.GetDroppedCount();
    while (queue.GetDroppedCount() == dropped_count)
      queue.ReportFlowEvent(Time(), {.is_owner = true});
    const MutableBytes entries = queue.PeekEntries(1000);
    for (size_t offset = 0; offset < entries.size(); offset += kEntryNumberSize + kRecordSize) {
      ASSERT_EQ(entries[offset], 1);
    }
    queue.PopEntries(entries);
  }
}

TEST(EventQueueTest, ReusedGroupsKeepTheOrder) {
  const ClockConverter clock;
  EventQueue queue(1 << 16, kRecordSize, clock);
  Random random(1);
  int64_t pushed_count = 0;
  int64_t popped_count = 0;
  for (int round = 0; round < 100; ++round) {
    while (queue.GetEntryCount() < random.DrawBelow(60'000) + 1) {
      for (int count = 0; count < 1000; ++count)
        queue.ReportFlowEvent(Time(++pushed_count * 1s), {});
    }
    const Bytes entries = queue.PeekEntries(1 + random.DrawBelow(20'000));
    ASSERT_FALSE(entries.empty());
    for (size_t offset = 0; offset < entries.size(); offset += kEntryNumberSize + kRecordSize) {
      const Bytes record = entries.subspan(offset + kEntryNumberSize, kRecordSize);
      ASSERT_EQ(GetTime(DecodeRecord(record).value()), WallTime(++popped_count * 1s));
    }
    queue.PopEntries(entries);
  }
  EXPECT_EQ(queue.GetDroppedCount(), 0);
}

TEST(EventQueueTest, NextQueueInTheSameMemoryHasTheUnreadEvents) {
  constexpr size_t kCapacity = 1 << 14;
  const ClockConverter clock;
  nat::Arena arena;
  const MutableBytes memory =
      arena.AllocateArray<uint8_t>(EventQueue::GetMemorySize(kCapacity, kRecordSize));
  Random random(1);
  int64_t pushed_count = 0;
  int64_t popped_count = 0;
  for (int round = 0; round < 50; ++round) {
    EventQueue queue(kCapacity, kRecordSize, clock, /*is_exporting=*/false, memory);
    ASSERT_EQ(queue.GetEntryCount(), pushed_count - popped_count);
    for (const size_t count = random.DrawBelow(12'000); queue.GetEntryCount() < count;)
      queue.ReportFlowEvent(Time(++pushed_count * 1s), {});
    for (size_t count = random.DrawBelow(queue.GetEntryCount() + 1); count > 0; --count) {
      const Bytes entry = queue.PeekEntries(1);
      ASSERT_EQ(GetTime(DecodeRecord(entry.last(kRecordSize)).value()),
                WallTime(++popped_count * 1s));
      queue.PopEntries(entry);
    }
  }
  std::ranges::fill(memory, 0x7f);
  EXPECT_EQ(EventQueue(kCapacity, kRecordSize, clock, false, memory).GetEntryCount(), 0);
}

TEST(EventQueueTest, SteadyRateCausesNoPageFault) {
  const ClockConverter clock;
  EventQueue queue(1 << 18, kRecordSize, clock);
  const auto count_faults = [&] {
    for (int round = 0; round < 20; ++round) {
      for (int count = 0; count < 10'000; ++count) queue.ReportFlowEvent(Time(), {});
      while (queue.GetEntryCount() > 0) queue.PopEntries(queue.PeekEntries(10'000));
    }
    rusage usage{};
    getrusage(RUSAGE_THREAD, &usage);
    return usage.ru_minflt;
  };
  const int64_t fault_count = count_faults();
  EXPECT_LT(count_faults() - fault_count, 100);  // The events fill about 2,000 pages.
}

}  // namespace
}  // namespace shardnat::flowlog
