#include "wire/replay_ring.h"

#include <algorithm>
#include <utility>

#include "wire/records.h"

namespace shardnat::wire {
namespace {

constexpr size_t kBlockSize = size_t{32} << 10;
constexpr size_t kMaxFreeBlockCount = 32;

struct EntryHeader {
  uint64_t counter;
  Time open_time;
  uint64_t size;
};

}  // namespace

bool ReplayRing::Append(uint64_t counter, Time open_time, Bytes frames) {
  const size_t entry_size = sizeof(EntryHeader) + frames.size();
  const bool has_capacity = byte_count_ + entry_size <= max_byte_count_;
  while (!blocks_.empty() && byte_count_ + entry_size > max_byte_count_) RecycleOldestBlock();
  if (blocks_.empty() || blocks_.back().entries.size() + entry_size > kBlockSize) {
    if (free_blocks_.empty()) free_blocks_.emplace_back().entries.reserve(kBlockSize);
    blocks_.splice(blocks_.end(), free_blocks_, free_blocks_.begin());
  }
  Block& block = blocks_.back();
  const EntryHeader header{counter, open_time, frames.size()};
  for (const Bytes part : {EncodeRecord(header), frames}) {
    block.entries.insert(block.entries.end(), part.begin(), part.end());
  }
  block.last_counter = counter;
  byte_count_ += entry_size;
  return has_capacity;
}

void ReplayRing::Acknowledge(uint64_t counter) {
  acknowledged_counter_ = std::max(acknowledged_counter_, counter);
  while (!blocks_.empty() && blocks_.front().last_counter <= counter) RecycleOldestBlock();
}

void ReplayRing::Drain(absl::FunctionRef<void(Time, MutableBytes)> consume) {
  std::list<Block> blocks = std::exchange(blocks_, {});
  byte_count_ = 0;
  for (Block& block : blocks) {
    MutableBytes entries = block.entries;
    while (const auto header = DecodeRecord<EntryHeader>(entries)) {
      if (header->counter > acknowledged_counter_) {
        consume(header->open_time, entries.subspan(sizeof(EntryHeader), header->size));
      }
      entries = entries.subspan(sizeof(EntryHeader) + header->size);
    }
  }
}

void ReplayRing::RecycleOldestBlock() {
  byte_count_ -= blocks_.front().entries.size();
  blocks_.front().entries.clear();
  // The block used last is reused first, while it is still in the CPU cache.
  free_blocks_.splice(free_blocks_.begin(), blocks_, blocks_.begin());
  if (free_blocks_.size() > kMaxFreeBlockCount) free_blocks_.pop_back();
}

}  // namespace shardnat::wire
