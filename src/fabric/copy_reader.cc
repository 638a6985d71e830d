#include "fabric/copy_reader.h"

#include <algorithm>

namespace shardnat::fabric {
namespace {

using tunnel::LoadShared;

// A CPU reads its clock before the round, which may have started in between.
constexpr Duration kSendTimeMargin = 1ms;

// Returns false, and adds nothing, if `chunk` no longer has `number`.
bool TryReadChunk(const CopyChunk& chunk, uint64_t number,
                  absl::FunctionRef<bool(const CopyHeader&)> is_selected,
                  std::vector<Copy>& copies) {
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
  if (LoadShared(chunk.number) == number) return true;
  copies.resize(previous_count);
  return false;
}

}  // namespace

CopySelection SelectCopies(const TableSet& tables, Time start_time,
                           absl::FunctionRef<bool(const CopyHeader&)> is_selected) {
  const ForwarderSettings& settings = tables.router->settings;
  CopySelection selection;
  for (uint32_t cpu_index = 0; cpu_index < tables.cpus.size(); ++cpu_index) {
    const auto get_chunk = [&](uint64_t number) -> const CopyChunk& {
      return tables.chunks[GetChunkIndex(settings, cpu_index, number)];
    };
    const auto is_recent = [&](uint64_t number) {
      return Time(Duration(LoadShared(get_chunk(number).last_send_time_ns))) >=
             start_time - kSendTimeMargin;
    };
    const uint64_t last_number = LoadShared(tables.cpus[cpu_index].chunk_number);
    // A chunk that has only just been started still has its previous time.
    uint64_t number = is_recent(last_number) ? last_number : last_number + 1;
    for (uint64_t earlier = last_number;
         earlier != 0 && last_number - earlier < settings.chunk_count && is_recent(earlier - 1);) {
      number = --earlier;
    }
    for (; number <= last_number; ++number) {
      if (LoadShared(get_chunk(number).number) != number ||
          !TryReadChunk(get_chunk(number), number, is_selected, selection.copies)) {
        selection.is_incomplete = true;
      }
    }
  }
  std::ranges::stable_sort(selection.copies, {},
                           [](const Copy& copy) { return copy.header.send_time_ns; });
  return selection;
}

}  // namespace shardnat::fabric
