#pragma once

#include <vector>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "nat/saved_memory.h"

namespace shardnat::nat {

// A table's sequence of records in saved memory. A rewrite replaces it with a shorter one.
class RecordLog {
 public:
  static constexpr size_t kMaxRecordSize = 4000;

  struct Record {
    Time time;
    Bytes bytes;
  };

  // `storage` must outlive the log.
  explicit RecordLog(const TableStorage& storage) : storage_(storage) {}
  ~RecordLog();
  RecordLog(const RecordLog&) = delete;
  RecordLog& operator=(const RecordLog&) = delete;

  // `bytes` are 1 to kMaxRecordSize. During a rewrite, both logs get the record.
  void AppendRecord(Time time, Bytes bytes) { AppendRecords(time, {&bytes, 1}); }
  // The next process reads all of `records` or none.
  void AppendRecords(Time time, std::span<const Bytes> records);

  // Whether the log has grown by half, plus `extra_byte_count`, since its last rewrite.
  bool IsRewriteDue(size_t extra_byte_count = 0) const;
  void StartRewrite();
  void AppendToRewrite(Time time, Bytes bytes) { AppendTo(*rewrite_, time, bytes); }
  // Replaces the log with the rewrite, in one store.
  void FinishRewrite();

  // The kind of the blocks of the log whose TableHeader::log_state is `state`.
  static BlockKind GetBlockKind(uint64_t state) {
    return (state & 1) != 0 ? BlockKind::kOddLog : BlockKind::kEvenLog;
  }
  // Reads that log of another process from its `blocks`, which are in order.
  static absl::StatusOr<std::vector<Record>> ReadRecords(uint64_t state,
                                                         std::span<const Block* const> blocks);

 private:
  struct Chain {
    uint64_t state = 0;  // The number of records, and below it the parity of the rewrite.
    std::vector<Block*> blocks;
    size_t used_size = 0;  // Of the last block.
  };

  void AppendTo(Chain& chain, Time time, Bytes bytes);
  void FreeBlocks(const Chain& chain);

  const TableStorage& storage_;
  Chain current_;
  std::optional<Chain> rewrite_;
  size_t rewritten_block_count_ = 0;
};

}  // namespace shardnat::nat
