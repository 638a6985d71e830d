#include "host/copy_store.h"

namespace shardnat::host {

size_t CopyStore::AddCopy(Time send_time, Bytes datagram, size_t max_byte_count) {
  size_t discarded_count = 0;
  if (blocks_.empty() || blocks_.back().datagrams.size() + datagram.size() > kBlockSize) {
    while (!blocks_.empty() && (blocks_.size() + 1) * kBlockSize > max_byte_count) {
      discarded_count += blocks_.front().entries.size();
      RecycleOldestBlock();
    }
    if (free_blocks_.empty()) free_blocks_.emplace_back().datagrams.reserve(kBlockSize);
    blocks_.push_back(std::move(free_blocks_.back()));
    free_blocks_.pop_back();
  }
  Block& block = blocks_.back();
  block.entries.emplace_back(send_time, datagram.size());
  block.datagrams.insert(block.datagrams.end(), datagram.begin(), datagram.end());
  return discarded_count;
}

void CopyStore::DiscardCopiesBefore(Time send_time) {
  while (!blocks_.empty() && blocks_.front().entries.back().first < send_time) {
    RecycleOldestBlock();
  }
}

void CopyStore::VisitCopies(absl::FunctionRef<void(Time, Bytes)> visit) const {
  for (const Block& block : blocks_) {
    Bytes remaining = block.datagrams;
    for (const auto& [send_time, size] : block.entries) {
      visit(send_time, remaining.first(size));
      remaining = remaining.subspan(size);
    }
  }
}

void CopyStore::RecycleOldestBlock() {
  Block& block = free_blocks_.emplace_back(std::move(blocks_.front()));
  blocks_.pop_front();
  block.entries.clear();
  block.datagrams.clear();
}

}  // namespace shardnat::host
