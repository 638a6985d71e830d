#include "flowlog/event_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "flowlog/record_codec.h"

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

}  // namespace
}  // namespace shardnat::flowlog
