#include "nat/release_deque.h"

#include <algorithm>

namespace shardnat::nat {

uint32_t ComputeChecksum(const PortRelease& release) {
  uint64_t sum = MixBits(~(uint64_t{release.port} << 32 | ToNumber(release.tenant)));
  sum = MixBits(sum ^ (uint64_t{release.remote.address.value} << 32 | release.release_tick));
  return std::max<uint32_t>(MixBits(sum ^ release.remote.port) >> 32, 1);
}

ReleaseDeque::~ReleaseDeque() {
  while (!FreeSomeBlocks()) continue;
}

void ReleaseDeque::PushBack(const SavedRelease& entry) {
  if (first_offset_ + size_ == blocks_.size() * kEntriesPerBlock) {
    blocks_.push_back(&storage_.TakeBlock(BlockKind::kReleases));
  }
  WriteEntry(size_, entry);
}

void ReleaseDeque::PushFront(const SavedRelease& entry) {
  if (first_offset_ == 0) {
    blocks_.push_front(&storage_.TakeBlock(BlockKind::kReleases));
    first_offset_ = kEntriesPerBlock;
  }
  --first_offset_;
  WriteEntry(0, entry);
}

void ReleaseDeque::WriteEntry(size_t index, SavedRelease entry) {
  SavedRelease& element = (*this)[index];
  entry.checksum = 0;
  element = entry;
  tunnel::StoreShared(element.checksum, ComputeChecksum(entry.release));
  storage_.header().release_count.Store(++size_);
}

void ReleaseDeque::PopFront() {
  tunnel::StoreShared((*this)[0].checksum, 0);
  storage_.header().release_count.Store(--size_);
  if (++first_offset_ < kEntriesPerBlock) return;
  storage_.FreeBlock(*blocks_.front());
  blocks_.pop_front();
  first_offset_ = 0;
}

bool ReleaseDeque::FreeSomeBlocks() {
  constexpr int kMaxBlockCount = 256;
  for (int count = 0; count < kMaxBlockCount && !blocks_.empty(); ++count) {
    storage_.FreeBlock(*blocks_.back());
    blocks_.pop_back();
  }
  return blocks_.empty();
}

}  // namespace shardnat::nat
