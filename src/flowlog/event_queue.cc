#include "flowlog/event_queue.h"

#include <sys/mman.h>

#include "flowlog/record_codec.h"
#include "flowlog/segment_format.h"

namespace shardnat::flowlog {

namespace {

// So many entries of any size fill whole pages.
constexpr uint64_t kPageSize = 4096;

}  // namespace

EventQueue::EventQueue(size_t capacity, size_t record_size, const ClockConverter& clock)
    : capacity_(capacity),
      entry_size_(kEntryNumberSize + record_size),
      clock_(clock),
      entries_(arena_.AllocateArray<uint8_t>(capacity * entry_size_)),
      group_size_(capacity > kPageSize ? kPageSize : 1) {}

bool EventQueue::TryPush(bool is_owner, auto encode) {
  constexpr uint64_t kPrefetchEntryCount = 16;
  const uint64_t position = write_position_.load(std::memory_order_relaxed);
  const uint64_t free_end = read_position_.load(std::memory_order_acquire) & ~(group_size_ - 1);
  if (position - free_end == capacity_) return false;
  __builtin_prefetch(GetEntry(position + kPrefetchEntryCount));
  const MutableBytes entry(GetEntry(position), entry_size_);
  entry[0] = is_owner ? 1 : 0;
  encode(entry.subspan(kEntryNumberSize));
  write_position_.store(position + 1, std::memory_order_release);
  return true;
}

void EventQueue::ReportFlowEvent(Time now, const nat::FlowEvent& event) {
  const auto encode_event = [&](MutableBytes record) {
    if (event.stamp) {
      const WallTime time = FromUnixMilliseconds(event.stamp->unix_milliseconds);
      const auto age =
          std::chrono::floor<WallTime::duration>(nat::kTickDuration) * event.stamp->age;
      return EncodeBinding(time, time - age, event, record);
    }
    EncodeBinding(clock_.ToWallTime(now), clock_.ToWallTime(now - event.age), event, record);
  };
  if (TryPush(event.is_owner, encode_event)) return;
  dropped_count_.fetch_add(1, std::memory_order_relaxed);
  last_drop_time_ = now;
}

void EventQueue::ReportCoverage(Time now, const nat::Coverage& coverage) {
  // The next report supersedes one that is dropped.
  TryPush(/*is_owner=*/false, [&](MutableBytes record) {
    EncodeCoverage(
        {clock_.ToWallTime(now), coverage.prefix, clock_.ToWallTime(coverage.table_start),
         clock_.ToWallTime(coverage.synchronized_start), clock_.ToWallTime(last_drop_time_),
         clock_.ToWallTime(coverage.confirmed_time)},
        record);
  });
}

MutableBytes EventQueue::PeekEntries(size_t max_count) {
  const uint64_t position = read_position_.load(std::memory_order_relaxed);
  const uint64_t queued_count = write_position_.load(std::memory_order_acquire) - position;
  const uint64_t contiguous_count = capacity_ - position % capacity_;
  return {GetEntry(position), std::min({queued_count, contiguous_count, max_count}) * entry_size_};
}

void EventQueue::PopEntries(Bytes entries) {
  const uint64_t position = read_position_.load(std::memory_order_relaxed);
  const uint64_t end = position + entries.size() / entry_size_;
  for (uint64_t group = position / kPageSize; group_size_ > 1 && group < end / kPageSize; ++group) {
    madvise(GetEntry(group * kPageSize), kPageSize * entry_size_, MADV_DONTNEED);
  }
  read_position_.store(end, std::memory_order_release);
}

}  // namespace shardnat::flowlog
