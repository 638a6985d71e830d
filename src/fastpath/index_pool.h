#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <span>

namespace shardnat::fastpath {

// One worker's share of the indexes of a table. A CPU that is translating a packet may still write
// to a freed entry. So an index is reused only after a sixteenth of the share has been freed since,
// or if no unused one remains. Such a write is harmless.
class IndexPool {
 public:
  IndexPool(uint32_t table_size, uint32_t worker_index, uint32_t worker_count)
      : first_(GetFirstIndex(table_size, worker_index, worker_count)),
        next_unused_(first_),
        limit_(next_unused_ + table_size / worker_count) {}

  static uint32_t GetFirstIndex(uint32_t table_size, uint32_t worker_index, uint32_t worker_count) {
    return table_size / worker_count * worker_index;
  }

  // The result of the next TakeIndex().
  std::optional<uint32_t> PeekIndex() const {
    if (HasReusableIndex()) return free_indexes_.front();
    return next_unused_ < limit_ ? std::optional(next_unused_) : std::nullopt;
  }
  std::optional<uint32_t> TakeIndex() {
    const std::optional<uint32_t> index = PeekIndex();
    if (HasReusableIndex()) {
      free_indexes_.pop_front();
    } else if (index) {
      ++next_unused_;
    }
    return index;
  }
  // Whether more than a sixteenth of the share is free.
  bool HasReserve() const {
    return limit_ - next_unused_ + free_indexes_.size() > (limit_ - first_) / 16;
  }

  void FreeIndex(uint32_t index) { free_indexes_.push_back(index); }
  // The part of `table` that has ever been taken.
  template <typename Entry>
  std::span<Entry> GetUsedEntries(std::span<Entry> table) const {
    return table.subspan(first_, next_unused_ - first_);
  }

 private:
  bool HasReusableIndex() const {
    return free_indexes_.size() > (next_unused_ < limit_ ? (limit_ - first_) / 16 : 0);
  }

  uint32_t first_;
  uint32_t next_unused_;
  uint32_t limit_;
  std::deque<uint32_t> free_indexes_;
};

}  // namespace shardnat::fastpath
