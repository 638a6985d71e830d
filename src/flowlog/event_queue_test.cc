#include "flowlog/event_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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
  constexpr size_t kCapacity = 1 << 14;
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

}  // namespace
}  // namespace shardnat::flowlog
