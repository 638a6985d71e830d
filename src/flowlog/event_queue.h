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
// linked into its hash chain, its first byte has its flags. The link's first byte is 0.
class EventQueue final : public nat::FlowEventSink {
 public:
  static constexpr uint8_t kOwnerFlag = 1;
  static constexpr uint8_t kUnloggedFlag = 2;  // The entry is not for the disk.

  // `capacity` is a power of two, at most 2^24. `clock` and `memory` must outlive the queue.
  // `memory` is empty, or has GetMemorySize() bytes: zeros, or what an equal queue has left at any
  // moment. This queue then starts with that one's events.
  EventQueue(size_t capacity, size_t record_size, const ClockConverter& clock,
             bool is_exporting = false, MutableBytes memory = {});

  static size_t GetMemorySize(size_t capacity, size_t record_size);

  // For the producer.
  int64_t ToUnixMilliseconds(Time time) const override {
    return flowlog::ToUnixMilliseconds(clock_.ToWallTime(time));
  }
  void ReportFlowEvent(Time now, const nat::FlowEvent& event) override;
  bool IsExporting() const override { return is_exporting_; }
  void ExportFlowEvent(Time now, const nat::FlowEvent& event) override;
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
  // It precedes the entries in the memory.
  struct Header;

  uint32_t& GetGroupIndex(uint64_t position) {
    return group_indexes_[(position & (capacity_ - 1)) >> group_shift_];
  }
  uint8_t* GetEntry(uint64_t position) {
    return &entries_[(GetGroupIndex(position) * group_size_ + (position & (group_size_ - 1))) *
                     entry_size_];
  }
  // Calls `encode(MutableBytes record)` unless the queue is full.
  bool TryPush(uint8_t flags, auto encode);
  bool TryPushEvent(uint8_t flags, Time now, const nat::FlowEvent& event);
  void ResumeEntries();

  const size_t capacity_;
  const size_t entry_size_;
  const ClockConverter& clock_;
  const bool is_exporting_;
  const bool owns_memory_;
  nat::Arena arena_;
  Header& header_;
  const MutableBytes entries_;
  // The producer takes entries in groups of this many, always the free group with the lowest index.
  // The consumer returns the pages of all but the first few to the kernel, if the queue owns them.
  // So it takes memory only for its backlog, and a steady rate causes no page faults.
  const uint64_t group_size_;
  const int group_shift_;
  std::vector<std::atomic<bool>> is_group_used_;
  // These three are in `header_`.
  const std::span<uint32_t> group_indexes_;  // A ring, in the order of the positions.
  std::atomic<uint64_t>& read_position_;
  std::atomic<uint64_t>& write_position_;
  std::atomic<uint64_t> dropped_count_ = 0;
  Time last_drop_time_ = Time::min();
};

}  // namespace shardnat::flowlog
