#pragma once

// Reads what an ended process has left in its memory. See nat/saved_memory.h.

#include <map>
#include <vector>

#include "absl/status/statusor.h"
#include "nat/quarantine_queue.h"
#include "nat/record_log.h"
#include "nat/session.h"

namespace shardnat::nat {

// The structs of this file point into that memory.
struct SavedTable {
  std::vector<const Session*> sessions;
  std::vector<PortRelease> releases;  // In order of time.
  Tick full_quarantine_deadline = 0;
  uint64_t commit_time_ns = kUnknownCommitTime;  // See SessionPublisher::table_commit_time_ns().
  std::vector<RecordLog::Record> records;
};

struct SavedSlice {
  SliceId id{};
  std::vector<uint8_t> replica;
  std::optional<SavedTable> table;
  Time lease_end_time;
};

// The blocks of one BlockPool, by their labels.
class SavedBlocks {
 public:
  // Fails if `blocks` have another kSavedFormatVersion or are damaged.
  static absl::StatusOr<SavedBlocks> Read(std::span<const Block> blocks);

  // In the order of their ordinals.
  std::vector<const Block*> FindBlocks(BlockKind kind, uint16_t owner) const;
  // All but the sessions.
  absl::StatusOr<SavedTable> ReadTable(TableId table) const;
  // Checks every entry that a slice's table has. `entries` are those of the pool's worker.
  absl::StatusOr<std::vector<SavedSlice>> ReadSlices(std::span<const Session> entries) const;

 private:
  absl::StatusOr<const TableHeader*> FindTableHeader(TableId table) const;
  absl::Status ReadSessions(std::span<const Session> entries,
                            const absl::flat_hash_map<TableId, SavedTable*>& tables) const;

  const PoolHeader* header_ = nullptr;
  std::multimap<BlockLabel, const Block*> blocks_;
};

}  // namespace shardnat::nat
