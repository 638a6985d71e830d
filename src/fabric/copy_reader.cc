#include "fabric/copy_reader.h"

#include <algorithm>

namespace shardnat::fabric {
namespace {

using tunnel::LoadShared;

// A CPU reads its clock before the round, which may have started in between.
constexpr Duration kSendTimeMargin = 1ms;

// Adds nothing if `chunk` no longer has `number`.
void ReadChunk(const CopyChunk& chunk, uint64_t number,
               absl::FunctionRef<bool(const CopyHeader&)> is_selected, std::vector<Copy>& copies) {
  const size_t previous_count = copies.size();
  const uint64_t end = LoadShared(chunk.used_byte_count);
  for (uint64_t offset = 0; offset + sizeof(CopyHeader) <= end;) {
    const uint8_t* record = chunk.records.data() + offset;
    const auto header = LoadUnaligned<CopyHeader>(record);
    tunnel::PreventReordering();
    offset += header.GetRecordSize();
    if (offset > end || !is_selected(header)) continue;
    const uint8_t* body = record + sizeof(header);
    copies.push_back({header, {body, body + header.body_size}});
  }
  tunnel::PreventReordering();
  if (LoadShared(chunk.number) != number) copies.resize(previous_count);
}

}  // namespace

CopySelection SelectCopies(const TableSet& tables, Time start_time,
                           absl::FunctionRef<bool(const CopyHeader&)> is_selected) {
  const auto is_recent = [&](const uint64_t& time_ns) {
    return Time(Duration(LoadShared(time_ns))) > std::max(start_time - kSendTimeMargin, Time());
  };
  const size_t used_count = std::min<size_t>(
      tables.chunks.size(), tables.cpus.size() + LoadShared(tables.router->chunk_exchange_count));
  std::vector<std::pair<uint64_t, const CopyChunk*>> numbered_chunks;
  for (const CopyChunk& chunk : tables.chunks.first(used_count)) {
    if (is_recent(chunk.last_send_time_ns)) {
      numbered_chunks.emplace_back(LoadShared(chunk.number), &chunk);
    }
  }
  std::ranges::sort(numbered_chunks);
  CopySelection selection;
  for (const auto& [number, chunk] : numbered_chunks) {
    ReadChunk(*chunk, number, is_selected, selection.copies);
  }
  selection.is_incomplete = std::ranges::any_of(
      tables.cpus, [&](const CpuEntry& cpu) { return is_recent(cpu.overwritten_time_ns); });
  std::ranges::stable_sort(selection.copies, {},
                           [](const Copy& copy) { return copy.header.send_time_ns; });
  return selection;
}

}  // namespace shardnat::fabric
