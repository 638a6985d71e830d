#include "flowlog/event_queue.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace shardnat::flowlog {
namespace {

TEST(EventQueueTest, FullQueueDropsEventsAndNextCoverageStatesIt) {
  EventQueue queue(4);
  for (int second = 1; second <= 6; ++second) queue.ReportFlowEvent(Time(second * 1s), {});
  EXPECT_EQ(queue.GetDroppedCount(), 2);
  std::vector<EventQueue::Entry> entries;
  const auto collect_entry = [&](const EventQueue::Entry& entry) { entries.push_back(entry); };
  queue.PopEntries(3, collect_entry);
  queue.ReportCoverage(Time(7s), {});
  queue.PopEntries(3, collect_entry);
  ASSERT_EQ(entries.size(), 5);
  EXPECT_EQ(entries[3].time, Time(4s));
  EXPECT_EQ(std::get<EventQueue::QueuedCoverage>(entries[4].content).last_drop_time, Time(6s));
}

}  // namespace
}  // namespace shardnat::flowlog
