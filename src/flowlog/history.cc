#include "flowlog/history.h"

#include <algorithm>
#include <map>

#include "base/status.h"
#include "flowlog/segment_reader.h"

namespace shardnat::flowlog {
namespace {

// The most by which the replicas' records of one deletion without a stamp differ, with the error of
// their clocks.
constexpr auto kMaxReplicaDelay = 2s;
// An end has the time of its stamp, but it is written after its commit, among later records.
constexpr auto kMaxCommitDelay = kMaxRecordInterval;
constexpr size_t kMaxScannedByteCount = 512 << 20;

// The order of the history. It identifies a session whose end has a stamp.
using Position = std::pair<WallTime, Endpoint>;

Position GetPosition(const BindingRecord& record) { return {record.time, record.public_endpoint}; }
Position GetPosition(const HistoryCursor& cursor) {
  return {cursor.end_time, cursor.public_endpoint};
}

// No session that `filter` matches ends at or after the result.
WallTime GetSearchEnd(const HistoryFilter& filter, WallTime last_match_time) {
  if (filter.latest_start_time == WallTime::max()) return WallTime::max();
  return std::max(filter.latest_start_time, last_match_time) + kMaxRecordInterval;
}

// Builds the HistoryScan of one log.
class HistoryScanner {
 public:
  explicit HistoryScanner(const HistoryRequest& request)
      : request_(request),
        margin_(request.has_margin ? kMaxReplicaDelay : 0s),
        start_(request.has_margin ? Position(request.cursor.end_time - margin_, {})
                                  : GetPosition(request.cursor)),
        scan_{.last_match_time = request.cursor.last_match_time} {}

  // Whether no segment after one with `range` can matter.
  bool IsFinishedAt(WallTimeRange range) const {
    return range.first <= range.last && range.first - kMaxCommitDelay > end_.first;
  }
  absl::Status ScanSegment(const SegmentReader& segment);
  HistoryScan Finish();

 private:
  bool MayMatter(WallTimeRange range) const;
  void AddIfMatch(const BindingRecord& record);
  // Keeps `limit` deletions from the cursor on, and the margins.
  void TrimDeletions();

  const HistoryRequest& request_;
  const WallTime::duration margin_;
  const Position start_;
  Position end_ = {WallTime::max(), {}};  // Exclusive.
  size_t trimmed_count_ = 0;              // Of the deletions after the last TrimDeletions().
  size_t scanned_byte_count_ = 0;
  HistoryScan scan_;
};

bool HistoryScanner::MayMatter(WallTimeRange range) const {
  return range.first <= range.last && range.last >= start_.first && range.first <= end_.first;
}

absl::Status HistoryScanner::ScanSegment(const SegmentReader& segment) {
  const WallTimeRange range = segment.GetTimeRange();
  if (!MayMatter(range)) return absl::OkStatus();
  const bool is_enough = scanned_byte_count_ >= kMaxScannedByteCount ||
                         range.first >= GetSearchEnd(request_.filter, scan_.last_match_time);
  if (is_enough && range.first > request_.cursor.end_time + kMaxReplicaDelay) {
    end_ = std::min(end_, {range.first, {}});
    return absl::OkStatus();
  }
  ASSIGN_OR_RETURN(const std::vector<WallTimeRange> block_ranges, segment.ReadBlockRanges());
  const auto add_record = [&](const Record& record) {
    if (const auto* binding = std::get_if<BindingRecord>(&record)) return AddIfMatch(*binding);
    scan_.loss_time = std::max(scan_.loss_time, std::get<CoverageRecord>(record).last_loss_time);
  };
  for (size_t index = 0; index < block_ranges.size(); ++index) {
    if (!MayMatter(block_ranges[index])) continue;
    ASSIGN_OR_RETURN(const size_t byte_count,
                     segment.ScanBlock(index, request_.filter.tenant, add_record));
    scanned_byte_count_ += byte_count;
    if (scan_.deletions.size() > trimmed_count_ * 2) TrimDeletions();
  }
  return absl::OkStatus();
}

void HistoryScanner::AddIfMatch(const BindingRecord& record) {
  const HistoryFilter& filter = request_.filter;
  const packet::FlowKey& flow = record.flow;
  if (record.time < request_.cursor.end_time - kMaxReplicaDelay ||
      record.start_time - kMaxStartTimeError > filter.latest_start_time ||
      filter.inside_address.value_or(flow.inside.address) != flow.inside.address ||
      filter.public_address.value_or(record.public_endpoint.address) !=
          record.public_endpoint.address) {
    return;
  }
  const bool is_listed =
      (IsSessionEnd(record.kind) || (request_.has_margin && IsPortRelease(record.kind))) &&
      start_ <= GetPosition(record) && GetPosition(record) < end_;
  if (filter.remote_address.value_or(flow.remote.address) != flow.remote.address) {
    scan_.undecided_count += is_listed && flow.remote == Endpoint{} ? 1 : 0;
    return;
  }
  scan_.last_match_time = std::max(scan_.last_match_time, record.time);
  if (is_listed) scan_.deletions.push_back(record);
}

void HistoryScanner::TrimDeletions() {
  std::vector<BindingRecord>& deletions = scan_.deletions;
  const auto get_position = [](const BindingRecord& record) { return GetPosition(record); };
  std::ranges::sort(deletions, {}, get_position);
  // The cursor's own position does not count, so that each page makes progress.
  const auto later =
      std::ranges::upper_bound(deletions, GetPosition(request_.cursor), {}, get_position);
  if (std::cmp_greater(deletions.end() - later, request_.limit)) {
    const Position next = GetPosition(later[static_cast<ptrdiff_t>(request_.limit)]);
    end_ = std::min(end_, request_.has_margin ? Position(next.first + margin_ + 1ms, {}) : next);
  }
  deletions.erase(std::ranges::lower_bound(deletions, end_, {}, get_position), deletions.end());
  trimmed_count_ = deletions.size();
}

HistoryScan HistoryScanner::Finish() {
  TrimDeletions();
  std::tie(scan_.complete_end, scan_.complete_end_endpoint) = end_;
  scan_.needs_margin = !std::ranges::all_of(scan_.deletions, &BindingRecord::has_stamp);
  return std::move(scan_);
}

struct MergedSession {
  BindingRecord record;              // The one with a stamp, a release, or else the earliest.
  std::vector<size_t> scan_indexes;  // Of all its records.
};

// `record` has the public endpoint of `session`, and is no earlier than its records.
bool IsRecordOf(const MergedSession& session, const BindingRecord& record, size_t scan_index) {
  const BindingRecord& first = session.record;
  if (first.has_stamp && record.has_stamp)
    return first.time == record.time && IsSessionEnd(first.kind) == IsSessionEnd(record.kind);
  // Release 0.7.0 gives a kept port's last session the start of the first.
  const bool has_same_period =
      std::chrono::abs(record.start_time - first.start_time) < kMaxStartTimeError ||
      record.start_time < first.time;
  return record.time - first.time <= kMaxReplicaDelay && record.vm == first.vm &&
         record.flow.inside == first.flow.inside && has_same_period &&
         std::ranges::count(session.scan_indexes, scan_index) == 0;
}

std::vector<MergedSession> MergeDeletions(std::span<const HistoryScan> scans) {
  std::vector<std::pair<const BindingRecord*, size_t>> records;
  for (size_t index = 0; index < scans.size(); ++index) {
    for (const BindingRecord& record : scans[index].deletions) records.emplace_back(&record, index);
  }
  std::ranges::stable_sort(records, {},
                           [](const auto& entry) { return GetPosition(*entry.first); });
  std::vector<MergedSession> sessions;
  std::multimap<Endpoint, size_t> session_indexes;
  for (const auto& [record, scan_index] : records) {
    auto [entry, end] = session_indexes.equal_range(record->public_endpoint);
    while (entry != end && !IsRecordOf(sessions[entry->second], *record, scan_index)) {
      const bool is_outdated =
          record->time - sessions[entry->second].record.time > kMaxReplicaDelay;
      entry = is_outdated ? session_indexes.erase(entry) : std::next(entry);
    }
    if (entry == end) {
      session_indexes.emplace(record->public_endpoint, sessions.size());
      sessions.push_back({*record, {scan_index}});
      continue;
    }
    MergedSession& session = sessions[entry->second];
    const Endpoint remote = std::max(session.record.flow.remote, record->flow.remote);
    const bool is_more_exact = record->kind == EventKind::kReleased ||
                               record->start_time >= session.record.start_time + kMaxStartTimeError;
    if (record->has_stamp || (is_more_exact && !session.record.has_stamp &&
                              session.record.kind != EventKind::kReleased)) {
      session.record = *record;
    }
    session.record.flow.remote = remote;
    session.scan_indexes.push_back(scan_index);
  }
  std::ranges::stable_sort(sessions, {},
                           [](const auto& entry) { return GetPosition(entry.record); });
  return sessions;
}

// Returns the start of the segments after the last missing one.
absl::StatusOr<WallTime> FindRetentionStart(const std::filesystem::path& directory,
                                            const std::vector<uint64_t>& numbers,
                                            BlockRangeCache& cache) {
  if (numbers.empty() || numbers.back() == numbers.size()) return WallTime();
  size_t index = numbers.size() - 1;
  while (index > 0 && numbers[index - 1] + 1 == numbers[index]) --index;
  for (; index < numbers.size(); ++index) {
    const auto segment = SegmentReader::Open(GetSegmentPaths(directory, numbers[index]), &cache);
    if (absl::IsNotFound(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    if (const WallTimeRange range = segment->GetTimeRange(); range.first <= range.last) {
      return range.first;
    }
  }
  return ReadWallClock();
}

}  // namespace

absl::StatusOr<HistoryScan> ScanHistory(const std::filesystem::path& directory,
                                        const HistoryRequest& request, BlockRangeCache& cache) {
  ASSIGN_OR_RETURN(const std::vector<uint64_t> numbers, ListSegments(directory));
  std::vector<uint64_t> earlier_numbers = numbers;
  RETURN_IF_ERROR(EraseLaterSegments(directory,
                                     request.cursor.end_time - kMaxReplicaDelay - kMaxCommitDelay,
                                     earlier_numbers, &cache));
  HistoryScanner scanner(request);
  // The records of several workers are not quite in order, so neighboring segments overlap.
  for (size_t index = std::max<size_t>(earlier_numbers.size(), 2) - 2; index < numbers.size();
       ++index) {
    const auto segment = SegmentReader::Open(GetSegmentPaths(directory, numbers[index]), &cache);
    if (absl::IsNotFound(segment.status())) continue;
    RETURN_IF_ERROR(segment.status());
    if (scanner.IsFinishedAt(segment->GetTimeRange())) break;
    RETURN_IF_ERROR(scanner.ScanSegment(*segment));
  }
  HistoryScan scan = scanner.Finish();
  ASSIGN_OR_RETURN(scan.retention_start, FindRetentionStart(directory, numbers, cache));
  return scan;
}

std::map<std::string, WallTime> ListRemovalTimes(const store::ClusterState& state) {
  std::map<std::string, WallTime> times;
  for (const auto& [id, intent] : state.intents) {
    if (intent.membership != store::Membership::kRemoved) continue;
    // The generation is the time of the intent's last change.
    times[ToString(id)] = FromUnixMilliseconds(static_cast<int64_t>(intent.generation));
  }
  return times;
}

HistoryPage MergeScans(std::span<const HistoryScan> scans, const HistoryRequest& request) {
  Position page_end = {WallTime::max(), {}};
  WallTime last_match_time = request.cursor.last_match_time;
  for (const HistoryScan& scan : scans) {
    page_end = std::min(page_end, {scan.complete_end, scan.complete_end_endpoint});
    last_match_time = std::max(last_match_time, scan.last_match_time);
  }
  HistoryPage page;
  if (page_end.first < GetSearchEnd(request.filter, last_match_time)) {
    if (request.has_margin) page_end = {page_end.first - kMaxReplicaDelay, {}};
    page.next_cursor = {page_end.first, page_end.second, last_match_time};
  }
  for (const MergedSession& merged : MergeDeletions(scans)) {
    const BindingRecord& session = merged.record;
    if (!IsSessionEnd(session.kind) || GetPosition(session) < GetPosition(request.cursor)) continue;
    if (page.next_cursor && GetPosition(session) >= page_end) break;
    if (page.sessions.size() == request.limit) {
      page.next_cursor = {session.time, session.public_endpoint, last_match_time};
      break;
    }
    page.sessions.push_back(session);
  }
  return page;
}

}  // namespace shardnat::flowlog
