#include "flowlog/whois.h"

#include <algorithm>
#include <array>

#include "base/status.h"
#include "flowlog/coverage_history.h"
#include "flowlog/segment_reader.h"

namespace shardnat::flowlog {
namespace {

using Verdict = Attribution::Verdict;

// A replica that was synchronized at some time has written a coverage record within this time.
constexpr auto kLookAhead = 60s;

// The records that bear on one query.
struct Evidence {
  std::optional<BindingRecord> previous;  // The last one up to the start of the period.
  std::optional<BindingRecord> next;      // The first one after the start of the period.
  // A kept port is reported after its session's end. This is the record before such reports.
  std::optional<BindingRecord> before_reports;
  std::vector<BindingRecord> after_next;      // Newest first.
  std::vector<CoverageRecord> coverages;      // In the order of the log.
  WallTime searched_start = WallTime::max();  // No segment since this time is missing.

  bool NeedsEarlierRecord() const {
    return !previous || (previous->kind == EventKind::kActive && !before_reports);
  }
};

absl::Status AddEvidence(const SegmentReader& segment, Endpoint endpoint, WallTimeRange period,
                         Duration lease, Evidence& evidence) {
  ASSIGN_OR_RETURN(const std::vector<Record> bindings, segment.FindRecords(endpoint));
  for (const Record& record : bindings) {
    const auto* binding = std::get_if<BindingRecord>(&record);
    if (binding == nullptr || !evidence.NeedsEarlierRecord()) break;
    if (evidence.previous) {
      if (binding->kind != EventKind::kActive) evidence.before_reports = *binding;
      continue;
    }
    if (binding->time > period.first && evidence.next)
      evidence.after_next.push_back(*evidence.next);
    (binding->time > period.first ? evidence.next : evidence.previous) = *binding;
  }
  // CoverageHistory needs the records of over one lease before the period.
  if (segment.GetTimeRange().last < period.first - 2 * lease) return absl::OkStatus();
  ASSIGN_OR_RETURN(const std::vector<Record> records, segment.FindRecords(kCoverageKey));
  std::vector<CoverageRecord> coverages;
  for (const Record& record : records) {
    const auto* coverage = std::get_if<CoverageRecord>(&record);
    if (coverage != nullptr && coverage->prefix.Contains(endpoint.address))
      coverages.push_back(*coverage);
  }
  evidence.coverages.insert(evidence.coverages.begin(), coverages.rbegin(), coverages.rend());
  return absl::OkStatus();
}

// Reads the segments from the newest to the oldest that matters.
absl::StatusOr<Evidence> CollectEvidence(const std::filesystem::path& directory, Endpoint endpoint,
                                         WallTimeRange period, Duration lease) {
  ASSIGN_OR_RETURN(std::vector<uint64_t> numbers, ListSegments(directory));
  const WallTime end_time = std::chrono::ceil<WallTime::duration>(period.last + lease + kLookAhead);
  RETURN_IF_ERROR(EraseLaterSegments(directory, end_time, numbers));
  Evidence evidence;
  std::optional<uint64_t> last_searched_number;
  for (auto number = numbers.rbegin(); number != numbers.rend(); ++number) {
    if (last_searched_number && *last_searched_number != *number + 1) break;
    const auto segment = SegmentReader::Open(GetSegmentPaths(directory, *number));
    if (absl::IsNotFound(segment.status())) break;
    RETURN_IF_ERROR(segment.status());
    const WallTimeRange range = segment->GetTimeRange();
    last_searched_number = *number;
    RETURN_IF_ERROR(AddEvidence(*segment, endpoint, period, lease, evidence));
    evidence.searched_start =
        std::min(evidence.searched_start, *number == 1 ? WallTime() : range.first);
    const std::chrono::seconds search_duration =
        evidence.previous ? kLookAhead : kMaxRecordInterval;
    if (!evidence.NeedsEarlierRecord() || range.first < period.first - search_duration) break;
  }
  return evidence;
}

bool IsLaterRecordOf(const BindingRecord& binding, const BindingRecord& later) {
  return later.kind != EventKind::kCreated && binding.flow == later.flow &&
         std::chrono::abs(later.start_time - binding.start_time) < kMaxStartTimeError;
}

bool IsSameBinding(const BindingRecord& earlier, const BindingRecord& later) {
  return !IsPortRelease(earlier.kind) && IsLaterRecordOf(earlier, later);
}

// Releases up to 0.6.0, which logged no reason, also logged deletions that were never committed.
bool IsCommittedEnd(const BindingRecord& record) {
  return IsSessionEnd(record.kind) && record.end_reason != nat::EndReason::kUnknown;
}

// Gives `binding` the kind, time and end reason of its last record. A deletion can follow the
// reports of a snapshot or a periodic scan, and a report can follow a deletion that was never
// committed.
void ApplyLaterRecords(const Evidence& evidence, const CoverageHistory& history,
                       BindingRecord& binding) {
  for (auto record = evidence.after_next.rbegin();
       record != evidence.after_next.rend() && !IsCommittedEnd(binding) &&
       IsLaterRecordOf(binding, *record);
       ++record) {
    if (!history.HasValidTable(record->time)) continue;
    binding.kind = record->kind;
    binding.time = record->time;
    binding.end_reason = record->end_reason;
  }
}

std::optional<BindingRecord> FindNearbyEnd(const Evidence& evidence, const CoverageHistory& history,
                                           WallTimeRange period) {
  // A start from a snapshot is rounded.
  if (std::optional<BindingRecord> next = evidence.next;
      next && next->start_time < period.last + kMaxStartTimeError &&
      history.HasValidTable(next->time)) {
    ApplyLaterRecords(evidence, history, *next);
    if (IsCommittedEnd(*next)) return next;
  }
  // The port has outlasted this replica. A shorter session would look like its successor.
  const std::optional<BindingRecord>& previous = evidence.previous;
  const bool has_kept_port = previous && previous->kind == EventKind::kEnded &&
                             previous->start_time + 2 * kMaxStartTimeError < previous->time;
  return has_kept_port ? previous : std::nullopt;
}

Attribution EvaluateEvidence(const Evidence& evidence, const CoverageHistory& history,
                             WallTimeRange period) {
  const bool is_next_valid = evidence.next && history.HasValidTable(evidence.next->time);
  if (is_next_valid && evidence.previous && IsSameBinding(*evidence.previous, *evidence.next)) {
    BindingRecord binding =
        IsCommittedEnd(*evidence.previous) ? *evidence.previous : *evidence.next;
    binding.start_time = evidence.previous->start_time;
    return {Verdict::kBound, binding};
  }
  if (is_next_valid && evidence.next->start_time <= period.last)
    return {Verdict::kBound, evidence.next};
  const std::optional<CoverageRecord> coverage = history.FindRecord(period);
  if (!coverage) return {Verdict::kNotCovered};

  // An older record may belong to a table that was discarded, or lack its successor.
  const bool is_previous_current = evidence.previous &&
                                   evidence.previous->time >= coverage->table_start &&
                                   evidence.previous->time > coverage->last_loss_time;
  if (is_previous_current && !IsPortRelease(evidence.previous->kind)) {
    return {Verdict::kBound, evidence.previous};
  }
  if (!history.IsComplete(*coverage, period)) return {Verdict::kNotCovered};
  const WallTime intact_start = std::max(coverage->last_loss_time, evidence.searched_start);
  const WallTime required_start =
      std::max(coverage->table_start, period.first - kMaxRecordInterval);
  return {is_previous_current || intact_start < required_start ? Verdict::kUnbound
                                                               : Verdict::kIncomplete};
}

}  // namespace

std::string_view GetName(Verdict verdict) {
  constexpr std::array kNames = {"not_covered", "incomplete", "unbound", "bound"};
  return kNames[ToNumber(verdict)];
}

absl::StatusOr<Attribution> FindAttribution(const std::filesystem::path& directory,
                                            Endpoint public_endpoint, WallTimeRange period,
                                            Duration lease) {
  ASSIGN_OR_RETURN(const Evidence evidence,
                   CollectEvidence(directory, public_endpoint, period, lease));
  const CoverageHistory history(evidence.coverages, lease);
  Attribution attribution = EvaluateEvidence(evidence, history, period);
  if (!attribution.binding) {
    attribution.nearby_end = FindNearbyEnd(evidence, history, period);
    return attribution;
  }
  BindingRecord& binding = *attribution.binding;
  // The next session on a kept port starts after that end, also if the first was short.
  if (const std::optional<BindingRecord>& end = evidence.before_reports;
      end && end->kind == EventKind::kEnded && IsLaterRecordOf(*end, binding) &&
      binding.start_time + kMaxStartTimeError < end->time) {
    binding = *end;
  }
  ApplyLaterRecords(evidence, history, binding);
  const std::optional<CoverageRecord> coverage = history.FindRecord(period);
  attribution.is_confirmed = coverage && history.IsComplete(*coverage, period);
  return attribution;
}

}  // namespace shardnat::flowlog
