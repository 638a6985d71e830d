#pragma once

// The memory in which a shard keeps, beside its session entries, all that its next process needs.
// It has no pointers, and is valid after every single store, because the process can die there.
// journal/tables-outlive-the-process.md explains the design.

#include <array>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "absl/container/flat_hash_map.h"
#include "base/bytes.h"
#include "base/ids.h"
#include "base/mix_bits.h"
#include "tunnel/shared_memory.h"

namespace shardnat::nat {

// It covers the structs of this file, Session, SavedRelease, and the records of a RecordLog. A
// process opens no other version, so a release that changes one must migrate the previous.
inline constexpr uint32_t kSavedFormatVersion = 1;

// Detects damage, not an attack. It is never 0.
uint32_t ComputeChecksum(Bytes bytes, uint64_t seed = 0);

// A value of 48 bits with a checksum, which one store replaces.
class CheckedWord {
 public:
  static constexpr uint64_t kValueMask = (uint64_t{1} << 48) - 1;

  void Store(uint64_t value) { tunnel::StoreShared(word_, Encode(value & kValueMask)); }
  // Returns nullopt if the word is damaged or has never been stored.
  std::optional<uint64_t> Load() const {
    const uint64_t word = tunnel::LoadShared(word_);
    return word == Encode(word & kValueMask) ? std::optional(word & kValueMask) : std::nullopt;
  }

 private:
  static constexpr uint64_t Encode(uint64_t value) {
    return value | (MixBits(value) & ~kValueMask) | uint64_t{1} << 63;
  }

  uint64_t word_;
};

enum class BlockKind : uint8_t {
  kFree,
  kPool,      // A PoolHeader.
  kShard,     // The identity of the shard's tables.
  kSlice,     // A SliceHeader.
  kTable,     // A TableHeader.
  kReleases,  // A part of a table's QuarantineQueue.
  kEvenLog,   // A part of a RecordLog, whose rewrites alternate between these two.
  kOddLog,
};

struct BlockLabel {
  BlockKind kind = BlockKind::kFree;
  uint16_t owner = 0;    // A TableId, or the SliceId of a kSlice.
  uint32_t ordinal = 0;  // Within a RecordLog. It has 24 bits.

  auto operator<=>(const BlockLabel&) const = default;
};

struct alignas(64) Block {
  void SetLabel(BlockLabel value) {
    label.Store(uint64_t{value.ordinal} << 24 | uint64_t{value.owner} << 8 | ToNumber(value.kind));
  }
  std::optional<BlockLabel> ReadLabel() const;

  template <typename Body>
  Body& GetBody() {
    static_assert(sizeof(Body) <= sizeof(body) && std::is_trivially_copyable_v<Body>);
    return *reinterpret_cast<Body*>(body.data());
  }
  template <typename Body>
  const Body& GetBody() const {
    return const_cast<Block*>(this)->GetBody<Body>();
  }

  CheckedWord label;
  alignas(32) std::array<uint8_t, 4064> body;
};
static_assert(sizeof(Block) == 4096);

// In the first block of a pool.
struct PoolHeader {
  CheckedWord format_version;
  CheckedWord block_count;  // These two are the highest that were ever in use.
  CheckedWord session_entry_count;
  // 1 + the offset of the entry whose checksum is being updated, or 0.
  CheckedWord changing_entry;
};

struct TableHeader {
  // These two reveal entries that damage has zeroed. The process can die between an entry's change
  // and that of its count, so each can be off by one.
  CheckedWord session_count;
  CheckedWord release_count;
  CheckedWord full_quarantine_deadline;  // A Tick, or 0.
  CheckedWord log_state;                 // See RecordLog.
};

// A short byte string that is replaced in one step.
class SavedBytes {
 public:
  static constexpr size_t kMaxSize = 2000;

  void Store(Bytes bytes);
  // Returns nullopt if it is damaged or has never been stored.
  std::optional<std::vector<uint8_t>> Load() const;

 private:
  // A copy has two parts, because the tables of release 0.7.0 have only the first.
  static constexpr size_t kHeadSize = 1024;

  CheckedWord state_;  // The checksum, the size and the index of the current copy.
  std::array<std::array<uint8_t, kHeadSize>, 2> heads_;
  std::array<std::array<uint8_t, kMaxSize - kHeadSize>, 2> tails_;
};

struct SliceHeader {
  static constexpr int kTimeShift = 16;

  CheckedWord table;  // The TableId of the table that holds the slice's sessions, or 0.
  // These two are of that table, in nanoseconds on CLOCK_BOOTTIME, shifted by kTimeShift.
  CheckedWord lease_end;
  CheckedWord commit_time;  // See SessionPublisher::table_commit_time_ns().
  SavedBytes replica;       // See replication::SavedReplica. May be empty.
};

struct BlockMemory {
  std::span<Block> blocks;  // Zero bytes.
  // Precedes the first use of the block at an index. False if no memory is left.
  std::function<bool(uint32_t)> provide_block = [](uint32_t) { return true; };
};

// The blocks of one thread. Like the heap, it aborts the process if no memory is left.
class BlockPool {
 public:
  explicit BlockPool(BlockMemory memory);
  BlockPool(const BlockPool&) = delete;
  BlockPool& operator=(const BlockPool&) = delete;

  PoolHeader& header() const { return blocks_.front().GetBody<PoolHeader>(); }
  // The block's body is zero bytes, and it counts as free until it gets a label.
  Block& TakeBlock();
  void FreeBlock(Block& block) {
    block.SetLabel({});
    free_blocks_.push_back(&block);
  }
  // It is created at the first call, with no table, and stays for as long as the pool.
  SliceHeader& GetSliceHeader(SliceId id);

 private:
  const std::span<Block> blocks_;
  const std::function<bool(uint32_t)> provide_block_;
  uint32_t block_count_ = 0;
  std::vector<Block*> free_blocks_;
  absl::flat_hash_map<SliceId, SliceHeader*> slice_headers_;
};

// The TableHeader of one table, and the source of its other blocks.
class TableStorage {
 public:
  // `blocks` must outlive this object.
  TableStorage(BlockPool& blocks, uint16_t table);
  ~TableStorage() { blocks_.FreeBlock(header_block_); }
  TableStorage(const TableStorage&) = delete;
  TableStorage& operator=(const TableStorage&) = delete;

  uint16_t table_id() const { return table_; }
  TableHeader& header() const { return header_block_.GetBody<TableHeader>(); }
  Block& TakeBlock(BlockKind kind, uint32_t ordinal = 0) const {
    Block& block = blocks_.TakeBlock();
    block.SetLabel({kind, table_, ordinal});
    return block;
  }
  void FreeBlock(Block& block) const { blocks_.FreeBlock(block); }

 private:
  BlockPool& blocks_;
  const uint16_t table_;
  Block& header_block_;
};

}  // namespace shardnat::nat
