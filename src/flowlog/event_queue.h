#pragma once

#include <atomic>
#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "flowlog/clock_converter.h"
#include "nat/arena.h"
#include "nat/flow_event.h"

namespace shardnat::flowlog {

// A bounded queue from one worker to the log's thread. When it is full, events are dropped.
//
// It holds the entries of a segment, so that they go to disk without a copy. Until an entry is
// linked into its hash chain, its first byte is 1 if the event is an owner's, and otherwise 0.
class EventQueue final : public nat::FlowEventSink {
 public:
  // `capacity` is a power of two. `clock` must outlive the queue.
  EventQueue(size_t capacity, size_t record_size, const ClockConverter& clock);

  // For the producer.
  int64_t ToUnixMilliseconds(Time time) const override {
    return flowlog::ToUnixMilliseconds(clock_.ToWallTime(time));
  }
  void ReportFlowEvent(Time now, const nat::FlowEvent& event) override;
  void ReportCoverage(Time now, const nat::Coverage& coverage) override;

  // These three are for the consumer.
  size_t GetEntryCount() const {
    return write_position_.load(std::memory_order_acquire) -
           read_position_.load(std::memory_order_relaxed);
  }
  // Returns up to `max_count` of the oldest entries, and none only if the queue
  // is empty. They may be modified until they are passed to PopEntries().
  MutableBytes PeekEntries(size_t max_count);
  void PopEntries(Bytes entries);

  // For any thread.
  uint64_t GetDroppedCount() const { return dropped_count_.load(std::memory_order_relaxed); }

 private:
  uint32_t& GetGroupIndex(uint64_t position) {
    return group_indexes_[(position & (capacity_ - 1)) >> group_shift_];
  }
  uint8_t* GetEntry(uint64_t position) {
    return &entries_[(GetGroupIndex(position) * group_size_ + (position & (group_size_ - 1))) *
                     entry_size_];
  }
  // Calls `encode(MutableBytes record)` unless the queue is full.
  bool TryPush(bool is_owner, auto encode);

  const size_t capacity_;
  const size_t entry_size_;
  const ClockConverter& clock_;
  nat::Arena arena_;
  const MutableBytes entries_;
  // The producer takes entries in groups of this many, always the free group with the lowest index.
  // The consumer returns the pages of all but the first few to the kernel. So the queue takes
  // memory only for its backlog, and a steady rate causes no page faults.
  const uint64_t group_size_;
  const int group_shift_;
  std::vector<std::atomic<bool>> is_group_used_;
  std::vector<uint32_t> group_indexes_;  // A ring, in the order of the positions.
  std::atomic<uint64_t> read_position_ = 0;
  // The producer's fields have their own cache line.
  alignas(nat::kCacheLineSize) std::atomic<uint64_t> write_position_ = 0;
  std::atomic<uint64_t> dropped_count_ = 0;
  Time last_drop_time_ = Time::min();
};

}  // namespace shardnat::flowlog
