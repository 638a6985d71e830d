#include "flowlog/history.h"

#include <algorithm>
#include <map>

#include "base/status.h"
#include "flowlog/segment_reader.h"

namespace shardnat::flowlog {
namespace {

// The most by which the replicas' records of one deletion differ, with the error of their clocks.
constexpr auto kMaxReplicaDelay = 2s;
constexpr size_t kMaxScannedByteCount = 512 << 20;

auto GetOrder(const BindingRecord& record) {
  return std::pair(record.time, record.public_endpoint);
}

// No session that `filter` matches ends at or after the result.
WallTime GetSearchEnd(const HistoryFilter& filter, WallTime last_match_time) {
  if (filter.latest_start_time == WallTime::max()) return WallTime::max();
  return std::max(filter.latest_start_time, last_match_time) + kMaxRecordInterval;
}

void AddIfMatch(const HistoryFilter& filter, WallTime start_time, const BindingRecord& record,
                HistoryScan& scan) {
  const packet::FlowKey& flow = record.flow;
  if (record.time < start_time ||
      record.start_time - kMaxStartTimeError > filter.latest_start_time ||
      filter.inside_address.value_or(flow.inside.address) != flow.inside.address ||
      filter.public_address.value_or(record.public_endpoint.address) !=
          record.public_endpoint.address) {
    return;
  }
  const bool is_deletion = record.kind == EventKind::kDeleted;
  if (filter.remote_address.value_or(flow.remote.address) != flow.remote.address) {
    scan.undecided_count += is_deletion && flow.remote == Endpoint{} ? 1 : 0;
    return;
  }
  scan.last_match_time = std::max(scan.last_match_time, record.time);
  if (is_deletion) scan.deletions.push_back(record);
}

// Keeps `limit` deletions after `cursor`, and those that may be their duplicates.
void TrimScan(const HistoryCursor& cursor, size_t limit, HistoryScan& scan) {
  std::vector<BindingRecord>& deletions = scan.deletions;
  std::ranges::sort(deletions, {}, &BindingRecord::time);
  const auto later = std::ranges::upper_bound(deletions, cursor.end_time, {}, &BindingRecord::time);
  if (std::cmp_less_equal(deletions.end() - later, limit)) return;
  scan.complete_end = std::min(scan.complete_end, later[limit].time + kMaxReplicaDelay + 1ms);
  std::erase_if(deletions,
                [&](const BindingRecord& record) { return record.time >= scan.complete_end; });
}

}  // namespace

absl::StatusOr<HistoryScan> ScanHistory(const std::filesystem::path& directory,
                                        const HistoryFilter& filter, const HistoryCursor& cursor,
                                        size_t limit) {
  const WallTime start_time = cursor.end_time - kMaxReplicaDelay;
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListSegments(directory));
  std::vector<uint64_t> earlier_numbers = numbers;
  RETURN_IF_ERROR(EraseLaterSegments(directory, start_time, earlier_numbers));
  HistoryScan scan = {.last_match_time = cursor.last_match_time};
  size_t scanned_byte_count = 0;
  // The records of several workers are not quite in order, so neighboring segments overlap.
  for (size_t index = std::max<size_t>(earlier_numbers.size(), 2) - 2; index < numbers.size();
       ++index) {
    const auto segment = SegmentReader::Open(GetSegmentPaths(directory, numbers[index]));
    if (absl::IsNotFound(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    const WallTimeRange range = segment->GetTimeRange();
    if (range.last < std::max(start_time, range.first)) continue;
    const bool is_enough =
        scanned_byte_count >= kMaxScannedByteCount ||
        range.first >= std::min(scan.complete_end, GetSearchEnd(filter, scan.last_match_time));
    if (is_enough && range.first > cursor.end_time + kMaxReplicaDelay) {
      scan.complete_end = std::min(scan.complete_end, range.first);
      break;
    }
    ASSIGN_OR_RETURN(const size_t byte_count,
                     segment->ScanBindings(filter.tenant, [&](const BindingRecord& record) {
                       AddIfMatch(filter, start_time, record, scan);
                     }));
    scanned_byte_count += byte_count;
    TrimScan(cursor, limit, scan);
  }
  return scan;
}

HistoryPage MergeScans(std::span<const HistoryScan> scans, const HistoryFilter& filter,
                       const HistoryCursor& cursor, size_t limit) {
  std::vector<BindingRecord> deletions;
  WallTime complete_end = WallTime::max();
  WallTime last_match_time = cursor.last_match_time;
  for (const HistoryScan& scan : scans) {
    deletions.insert(deletions.end(), scan.deletions.begin(), scan.deletions.end());
    complete_end = std::min(complete_end, scan.complete_end);
    last_match_time = std::max(last_match_time, scan.last_match_time);
  }
  std::ranges::sort(deletions, {}, GetOrder);
  // A session's position is that of its earliest record.
  std::vector<BindingRecord> sessions;
  std::map<Endpoint, size_t> last_indexes;
  for (const BindingRecord& record : deletions) {
    const auto [last_index, is_first] = last_indexes.try_emplace(record.public_endpoint);
    if (!is_first) {
      BindingRecord& session = sessions[last_index->second];
      if (record.time - session.time <= kMaxReplicaDelay && record.vm == session.vm &&
          record.flow.inside == session.flow.inside) {
        session.flow.remote = std::max(session.flow.remote, record.flow.remote);
        continue;
      }
    }
    last_index->second = sessions.size();
    sessions.push_back(record);
  }
  HistoryPage page;
  const bool is_last = complete_end >= GetSearchEnd(filter, last_match_time);
  const WallTime page_end = is_last ? WallTime::max() : complete_end - kMaxReplicaDelay;
  if (!is_last) page.next_cursor = {page_end, {}, last_match_time};
  for (const BindingRecord& session : sessions) {
    if (GetOrder(session) < std::pair(cursor.end_time, cursor.public_endpoint)) continue;
    if (session.time >= page_end) break;
    if (page.sessions.size() == limit) {
      page.next_cursor = {session.time, session.public_endpoint, last_match_time};
      break;
    }
    page.sessions.push_back(session);
  }
  return page;
}

}  // namespace shardnat::flowlog
