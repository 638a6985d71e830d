#include "nat/saved_memory.h"

#include <algorithm>
#include <cstring>

#include "base/check.h"
#include "base/concatenate.h"

namespace shardnat::nat {

uint32_t ComputeChecksum(Bytes bytes, uint64_t seed) {
  uint64_t sum = MixBits(~seed) + bytes.size();
  for (; bytes.size() >= sizeof(uint64_t); bytes = bytes.subspan(sizeof(uint64_t))) {
    sum = MixBits(sum ^ LoadUnaligned<uint64_t>(bytes.data()));
  }
  uint64_t tail = 0;
  for (const uint8_t byte : bytes) tail = tail << 8 | byte;
  return std::max<uint32_t>(MixBits(sum ^ tail) >> 32, 1);
}

std::optional<BlockLabel> Block::ReadLabel() const {
  const std::optional<uint64_t> value = label.Load();
  if (!value) return std::nullopt;
  return BlockLabel{static_cast<BlockKind>(*value & 0xff), static_cast<uint16_t>(*value >> 8),
                    static_cast<uint32_t>(*value >> 24)};
}

void SavedBytes::Store(Bytes bytes) {
  SHARDNAT_CHECK(bytes.size() <= kMaxSize);
  const uint64_t index = ~state_.Load().value_or(0) & 1;
  const size_t head_size = std::min(bytes.size(), kHeadSize);
  std::ranges::copy(bytes.first(head_size), heads_[index].begin());
  std::ranges::copy(bytes.subspan(head_size), tails_[index].begin());
  state_.Store(uint64_t{ComputeChecksum(bytes)} << 16 | bytes.size() << 1 | index);
}

std::optional<std::vector<uint8_t>> SavedBytes::Load() const {
  const std::optional<uint64_t> state = state_.Load();
  if (!state) return std::nullopt;
  std::vector<uint8_t> bytes = ConcatenateBytes(heads_[*state & 1], tails_[*state & 1]);
  bytes.resize(std::min((*state & 0xffff) >> 1, kMaxSize));
  return ComputeChecksum(bytes) == *state >> 16 ? std::optional(bytes) : std::nullopt;
}

BlockPool::BlockPool(BlockMemory memory)
    : blocks_(memory.blocks), provide_block_(std::move(memory.provide_block)) {
  TakeBlock().SetLabel({BlockKind::kPool});
  header().session_entry_count.Store(0);
  header().changing_entry.Store(0);
  header().format_version.Store(kSavedFormatVersion);
}

Block& BlockPool::TakeBlock() {
  if (!free_blocks_.empty()) {
    Block& block = *free_blocks_.back();
    free_blocks_.pop_back();
    block.body.fill(0);
    return block;
  }
  const bool has_memory_for_block = block_count_ < blocks_.size() && provide_block_(block_count_);
  SHARDNAT_CHECK(has_memory_for_block);
  Block& block = blocks_[block_count_++];
  block.SetLabel({});
  header().block_count.Store(block_count_);
  return block;
}

SliceHeader& BlockPool::GetSliceHeader(SliceId id) {
  SliceHeader*& header = slice_headers_[id];
  if (header != nullptr) return *header;
  Block& block = TakeBlock();
  header = &block.GetBody<SliceHeader>();
  header->table.Store(0);
  header->lease_end.Store(0);
  header->commit_time.Store(CheckedWord::kValueMask);
  header->replica.Store({});
  block.SetLabel({BlockKind::kSlice, ToNumber(id)});
  return *header;
}

TableStorage::TableStorage(BlockPool& blocks, uint16_t table)
    : blocks_(blocks), table_(table), header_block_(TakeBlock(BlockKind::kTable)) {
  header().session_count.Store(0);
  header().release_count.Store(0);
  header().full_quarantine_deadline.Store(0);
  header().log_state.Store(0);
}

}  // namespace shardnat::nat
