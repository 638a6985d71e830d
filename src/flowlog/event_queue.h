#pragma once

#include <atomic>
#include <cstdint>
#include <variant>

#include "nat/arena.h"
#include "nat/flow_event.h"

namespace shardnat::flowlog {

// A bounded queue from one worker to the log's thread. When it is full, events are dropped.
class EventQueue final : public nat::FlowEventSink {
 public:
  struct QueuedCoverage {
    nat::Coverage coverage;
    Time last_drop_time;  // Time::min() if no event was dropped.
  };
  struct Entry {
    Time time;
    std::variant<nat::FlowEvent, QueuedCoverage> content;
  };

  // `capacity` is a power of two.
  explicit EventQueue(size_t capacity)
      : capacity_(capacity), entries_(arena_.AllocateArray<Entry>(capacity)) {}

  // For the producer.
  void ReportFlowEvent(Time now, const nat::FlowEvent& event) override;
  void ReportCoverage(Time now, const nat::Coverage& coverage) override;

  // For the consumer. Removes up to `max_count` entries, calling `visit(const Entry&)` for each.
  template <typename Visitor>
  void PopEntries(size_t max_count, Visitor visit) {
    uint64_t position = read_position_.load(std::memory_order_relaxed);
    const uint64_t end =
        std::min(write_position_.load(std::memory_order_acquire), position + max_count);
    for (; position < end; ++position) visit(entries_[position & (capacity_ - 1)]);
    read_position_.store(end, std::memory_order_release);
  }

  // For any thread.
  uint64_t GetDroppedCount() const { return dropped_count_.load(std::memory_order_relaxed); }

 private:
  bool TryPush(const Entry& entry);

  const size_t capacity_;
  nat::Arena arena_;
  std::span<Entry> entries_;
  std::atomic<uint64_t> read_position_ = 0;
  // The producer's fields have their own cache line.
  alignas(nat::kCacheLineSize) std::atomic<uint64_t> write_position_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  Time last_drop_time_ = Time::min();
};

}  // namespace shardnat::flowlog
