#include "nat/saved_tables.h"

#include <algorithm>

#include "base/status.h"

namespace shardnat::nat {
namespace {

constexpr absl::StatusCode kDamaged = absl::StatusCode::kDataLoss;

absl::StatusOr<uint64_t> LoadWord(const CheckedWord& word, std::string_view name) {
  if (const std::optional<uint64_t> value = word.Load()) return *value;
  return MakeError(kDamaged, "the word {} has a wrong checksum", name);
}

absl::Status CheckCount(const CheckedWord& word, size_t count, std::string_view name) {
  ASSIGN_OR_RETURN(const uint64_t expected, LoadWord(word, name));
  if (count + 1 >= expected && count <= expected + 1) return absl::OkStatus();
  return MakeError(kDamaged, "a table's {} is {}, expected {}", name, count, expected);
}

bool HasValidState(const Session& session) {
  return session.status != SessionStatus::kFree && session.status <= SessionStatus::kRestoring;
}

}  // namespace

absl::StatusOr<SavedBlocks> SavedBlocks::Read(std::span<const Block> blocks) {
  SavedBlocks saved;
  saved.header_ = &blocks.front().GetBody<PoolHeader>();
  ASSIGN_OR_RETURN(const uint64_t version,
                   LoadWord(saved.header_->format_version, "format_version"));
  if (version != kSavedFormatVersion) {
    return MakeFailedPrecondition("the format version is {}, and this release reads {}", version,
                                  kSavedFormatVersion);
  }
  ASSIGN_OR_RETURN(const uint64_t count, LoadWord(saved.header_->block_count, "block_count"));
  if (count > blocks.size())
    return MakeError(kDamaged, "block_count {} exceeds {}", count, blocks.size());
  for (const Block& block : blocks.first(count)) {
    const std::optional<BlockLabel> label = block.ReadLabel();
    if (!label) return MakeError(kDamaged, "block {} has a damaged label", &block - blocks.data());
    saved.blocks_.emplace(*label, &block);
  }
  return saved;
}

std::vector<const Block*> SavedBlocks::FindBlocks(BlockKind kind, uint16_t owner) const {
  std::vector<const Block*> blocks;
  std::transform(blocks_.lower_bound({kind, owner}), blocks_.upper_bound({kind, owner, UINT32_MAX}),
                 std::back_inserter(blocks), [](const auto& entry) { return entry.second; });
  return blocks;
}

absl::StatusOr<const TableHeader*> SavedBlocks::FindTableHeader(TableId table) const {
  const std::vector<const Block*> blocks = FindBlocks(BlockKind::kTable, table);
  if (blocks.size() == 1) return &blocks.front()->GetBody<TableHeader>();
  return MakeError(kDamaged, "table {} has {} headers", table, blocks.size());
}

absl::StatusOr<SavedTable> SavedBlocks::ReadTable(TableId table) const {
  ASSIGN_OR_RETURN(const TableHeader* header, FindTableHeader(table));
  SavedTable saved;
  ASSIGN_OR_RETURN(saved.full_quarantine_deadline,
                   LoadWord(header->full_quarantine_deadline, "full_quarantine_deadline"));
  ASSIGN_OR_RETURN(const uint64_t log_state, LoadWord(header->log_state, "log_state"));
  ASSIGN_OR_RETURN(
      saved.records,
      RecordLog::ReadRecords(log_state, FindBlocks(RecordLog::GetBlockKind(log_state), table)));
  for (const Block* block : FindBlocks(BlockKind::kReleases, table)) {
    for (const SavedRelease& entry : block->GetBody<ReleaseBlock>()) {
      if (entry.checksum == 0) continue;
      if (entry.checksum != ComputeChecksum(entry.release)) {
        return MakeError(kDamaged, "a port's release in table {} has a wrong checksum", table);
      }
      saved.releases.push_back(entry.release);
    }
  }
  std::ranges::stable_sort(saved.releases, {}, &PortRelease::release_tick);
  RETURN_IF_ERROR(CheckCount(header->release_count, saved.releases.size(), "release_count"));
  return saved;
}

absl::StatusOr<std::vector<SavedSlice>> SavedBlocks::ReadSlices(
    std::span<const Session> entries) const {
  std::vector<SavedSlice> slices;
  slices.reserve(std::distance(blocks_.lower_bound({BlockKind::kSlice}),
                               blocks_.lower_bound({BlockKind::kTable})));
  absl::flat_hash_map<TableId, SavedTable*> tables;
  for (const auto& [label, block] : blocks_) {
    if (label.kind != BlockKind::kSlice) continue;
    const auto& header = block->GetBody<SliceHeader>();
    const std::optional<std::vector<uint8_t>> replica = header.replica.Load();
    if (!replica)
      return MakeError(kDamaged, "the record of slice {} has a wrong checksum", label.owner);
    if (replica->empty()) continue;
    ASSIGN_OR_RETURN(const uint64_t lease_end, LoadWord(header.lease_end, "lease_end"));
    ASSIGN_OR_RETURN(const uint64_t table, LoadWord(header.table, "table"));
    SavedSlice& slice = slices.emplace_back(SavedSlice{SliceId{label.owner}, *replica});
    slice.lease_end_time = Time(Duration(lease_end << SliceHeader::kTimeShift));
    if (table == 0) continue;
    ASSIGN_OR_RETURN(slice.table, ReadTable(table));
    ASSIGN_OR_RETURN(const uint64_t commit_time, LoadWord(header.commit_time, "commit_time"));
    // Rounded up, which also restores kUnknownCommitTime.
    slice.table->commit_time_ns = ((commit_time + 1) << SliceHeader::kTimeShift) - 1;
    tables[table] = &*slice.table;
  }
  RETURN_IF_ERROR(ReadSessions(entries, tables));
  return slices;
}

absl::Status SavedBlocks::ReadSessions(
    std::span<const Session> entries,
    const absl::flat_hash_map<TableId, SavedTable*>& tables) const {
  ASSIGN_OR_RETURN(const uint64_t count,
                   LoadWord(header_->session_entry_count, "session_entry_count"));
  ASSIGN_OR_RETURN(const uint64_t changing_entry,
                   LoadWord(header_->changing_entry, "changing_entry"));
  for (size_t offset = 0; offset < std::min(count, entries.size()); ++offset) {
    const Session& session = entries[offset];
    const bool is_changing = offset + 1 == changing_entry;
    // The process has died while it added or removed this session, and so has acked neither.
    if (is_changing && session.version % 2 != 0) continue;
    const bool is_valid = session.table == 0
                              ? session.checksum == 0
                              : HasValidState(session) &&
                                    (is_changing || session.checksum == ComputeChecksum(session));
    if (!is_valid)
      return MakeError(kDamaged, "session entry {} has a wrong checksum or state", offset);
    const auto table = tables.find(session.table);
    if (table != tables.end()) table->second->sessions.push_back(&session);
  }
  for (const auto& [id, table] : tables) {
    ASSIGN_OR_RETURN(const TableHeader* header, FindTableHeader(id));
    RETURN_IF_ERROR(CheckCount(header->session_count, table->sessions.size(), "session_count"));
  }
  return absl::OkStatus();
}

}  // namespace shardnat::nat
