#include "flowlog/event_queue.h"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <bit>

#include "base/prefetch.h"
#include "flowlog/record_codec.h"
#include "flowlog/segment_format.h"

namespace shardnat::flowlog {

namespace {

// So many entries of any size fill whole pages.
constexpr uint64_t kPageSize = 4096;
// They hold the events of a saturated worker between two visits of the consumer.
constexpr uint32_t kResidentGroupCount = 8;

}  // namespace

struct EventQueue::Header {
  std::array<uint32_t, kPageSize> group_indexes;
  std::atomic<uint64_t> read_position;
  // The producer's position has its own cache line, and the entries start at a page.
  alignas(nat::kCacheLineSize) std::atomic<uint64_t> write_position;
  alignas(nat::kCacheLineSize) std::array<uint8_t, kPageSize - 2 * nat::kCacheLineSize> padding;
};

size_t EventQueue::GetMemorySize(size_t capacity, size_t record_size) {
  return sizeof(Header) + capacity * (kEntryNumberSize + record_size);
}

EventQueue::EventQueue(size_t capacity, size_t record_size, const ClockConverter& clock,
                       bool is_exporting, MutableBytes memory)
    : capacity_(capacity),
      entry_size_(kEntryNumberSize + record_size),
      clock_(clock),
      is_exporting_(is_exporting),
      owns_memory_(memory.empty()),
      header_(*reinterpret_cast<Header*>(
          (owns_memory_ ? arena_.AllocateArray<uint8_t>(GetMemorySize(capacity, record_size))
                        : memory)
              .data())),
      entries_(reinterpret_cast<uint8_t*>(&header_ + 1), capacity * entry_size_),
      group_size_(capacity > kPageSize ? kPageSize : 1),
      group_shift_(std::countr_zero(group_size_)),
      is_group_used_(capacity / group_size_),
      group_indexes_(header_.group_indexes.data(), capacity / group_size_),
      read_position_(header_.read_position),
      write_position_(header_.write_position) {
  ResumeEntries();
}

void EventQueue::ResumeEntries() {
  const uint64_t first = read_position_ & ~(group_size_ - 1);
  bool is_valid = read_position_ <= write_position_ && write_position_ - first <= capacity_;
  for (uint64_t position = first; is_valid && position < write_position_; position += group_size_) {
    const uint32_t index = GetGroupIndex(position);
    is_valid = index < is_group_used_.size() && !is_group_used_[index].exchange(true);
  }
  for (uint64_t position = read_position_; is_valid && position < write_position_; ++position) {
    uint8_t* const entry = GetEntry(position);
    const Bytes record(entry + kEntryNumberSize, entry_size_ - kEntryNumberSize);
    is_valid = DecodeRecord(record).has_value();
    // Only the previous process knew whether its writes have failed.
    if (IsCoverage(record)) entry[0] = kUnloggedFlag;
  }
  if (is_valid) return;
  read_position_ = write_position_ = 0;
  std::fill(is_group_used_.begin(), is_group_used_.end(), false);
}

bool EventQueue::TryPush(uint8_t flags, auto encode) {
  constexpr uint64_t kPrefetchEntryCount = 16;
  const uint64_t position = write_position_.load(std::memory_order_relaxed);
  if ((position & (group_size_ - 1)) == 0) {
    const uint64_t free_end = read_position_.load(std::memory_order_acquire) & ~(group_size_ - 1);
    if (position - free_end == capacity_) return false;
    const auto group = std::find(is_group_used_.begin(), is_group_used_.end(), false);
    *group = true;
    GetGroupIndex(position) = group - is_group_used_.begin();
  }
  const MutableBytes entry(GetEntry(position), entry_size_);
  PrefetchForWrite(
      GetEntry(std::min(position + kPrefetchEntryCount, position | (group_size_ - 1))));
  entry[0] = flags;
  encode(entry.subspan(kEntryNumberSize));
  write_position_.store(position + 1, std::memory_order_release);
  return true;
}

bool EventQueue::TryPushEvent(uint8_t flags, Time now, const nat::FlowEvent& event) {
  return TryPush(flags, [&](MutableBytes record) {
    if (event.stamp) {
      const WallTime time = FromUnixMilliseconds(event.stamp->unix_milliseconds);
      const auto age =
          std::chrono::floor<WallTime::duration>(nat::kTickDuration) * event.stamp->age;
      return EncodeBinding(time, time - age, event, record);
    }
    EncodeBinding(clock_.ToWallTime(now), clock_.ToWallTime(now - event.age), event, record);
  });
}

void EventQueue::ExportFlowEvent(Time now, const nat::FlowEvent& event) {
  // The other half is for the log.
  if (GetEntryCount() < capacity_ / 2) TryPushEvent(kOwnerFlag | kUnloggedFlag, now, event);
}

void EventQueue::ReportFlowEvent(Time now, const nat::FlowEvent& event) {
  if (TryPushEvent(event.is_owner ? kOwnerFlag : 0, now, event)) return;
  dropped_count_.fetch_add(1, std::memory_order_relaxed);
  last_drop_time_ = now;
}

void EventQueue::ReportCoverage(Time now, const nat::Coverage& coverage) {
  // The next report supersedes one that is dropped.
  TryPush(/*flags=*/0, [&](MutableBytes record) {
    EncodeCoverage(
        {clock_.ToWallTime(now), coverage.prefix, clock_.ToWallTime(coverage.table_start),
         clock_.ToWallTime(coverage.synchronized_start), clock_.ToWallTime(last_drop_time_),
         clock_.ToWallTime(coverage.confirmed_time)},
        record);
  });
}

MutableBytes EventQueue::PeekEntries(size_t max_count) {
  const uint64_t position = read_position_.load(std::memory_order_relaxed);
  const uint64_t end = position + std::min(GetEntryCount(), max_count);
  if (position == end) return {};
  uint64_t next = (position | (group_size_ - 1)) + 1;
  while (next < end && GetGroupIndex(next) == GetGroupIndex(next - 1) + 1) next += group_size_;
  return {GetEntry(position), (std::min(next, end) - position) * entry_size_};
}

void EventQueue::PopEntries(Bytes entries) {
  const uint64_t position = read_position_.load(std::memory_order_relaxed);
  const uint64_t end = position + entries.size() / entry_size_;
  for (uint64_t first = position & ~(group_size_ - 1); first + group_size_ <= end;
       first += group_size_) {
    if (owns_memory_ && group_size_ > 1 && GetGroupIndex(first) >= kResidentGroupCount) {
      madvise(GetEntry(first), group_size_ * entry_size_, MADV_DONTNEED);
    }
    is_group_used_[GetGroupIndex(first)] = false;
  }
  read_position_.store(end, std::memory_order_release);
}

}  // namespace shardnat::flowlog
