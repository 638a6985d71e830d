#include "flowlog/event_queue.h"

namespace shardnat::flowlog {

void EventQueue::ReportFlowEvent(Time now, const nat::FlowEvent& event) {
  if (TryPush({now, event})) return;
  dropped_count_.fetch_add(1, std::memory_order_relaxed);
  last_drop_time_ = now;
}

void EventQueue::ReportCoverage(Time now, const nat::Coverage& coverage) {
  // The next report supersedes one that is dropped.
  TryPush({now, QueuedCoverage{coverage, last_drop_time_}});
}

bool EventQueue::TryPush(const Entry& entry) {
  const uint64_t position = write_position_.load(std::memory_order_relaxed);
  if (position - read_position_.load(std::memory_order_acquire) == capacity_) return false;
  entries_[position & (capacity_ - 1)] = entry;
  write_position_.store(position + 1, std::memory_order_release);
  return true;
}

}  // namespace shardnat::flowlog
