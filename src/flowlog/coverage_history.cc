#include "flowlog/coverage_history.h"

#include <algorithm>

namespace shardnat::flowlog {
namespace {

bool IsInterrupted(const CoverageRecord& earlier, const CoverageRecord& later) {
  return later.table_start != earlier.table_start ||
         later.time - earlier.time > 2 * nat::kCoverageReportInterval;
}

}  // namespace

// Releases up to 0.5.0 wrote no `confirmed_time`, and their buddies needed no lease. A replica that
// was replaced goes on reporting for less than a lease, so a longer uninterrupted run of records
// proves a confirmation.
CoverageHistory::CoverageHistory(const std::vector<CoverageRecord>& records, Duration lease) {
  for (auto first = records.begin(); first != records.end();) {
    const auto last =
        std::min(std::adjacent_find(first, records.end(), IsInterrupted), records.end() - 1);
    const bool had_lease =
        first->time - first->synchronized_start < lease || last->time - first->time > lease;
    for (; first <= last; ++first) {
      if (first->confirmed_time != WallTime()) {
        records_.push_back(*first);
      } else if (had_lease) {
        records_.emplace_back(*first).confirmed_time =
            std::chrono::floor<WallTime::duration>(first->time - lease);
      }
    }
  }
}

std::optional<CoverageRecord> CoverageHistory::FindRecord(WallTimeRange period) const {
  std::optional<CoverageRecord> match;
  for (const CoverageRecord& record : records_) {
    if (record.table_start > period.first || record.time < period.first) continue;
    match = record;
    if (record.time >= period.last) break;
  }
  return match;
}

bool CoverageHistory::HasValidTable(WallTime time) const {
  return std::ranges::any_of(records_, [&](const CoverageRecord& record) {
    return record.table_start <= time && time <= record.time + nat::kCoverageReportInterval;
  });
}

bool CoverageHistory::IsComplete(const CoverageRecord& record, WallTimeRange period) const {
  const auto confirms_period = [&](const CoverageRecord& other) {
    return other.table_start == record.table_start && other.confirmed_time >= period.last;
  };
  return record.synchronized_start <= period.first &&
         std::ranges::any_of(records_, confirms_period);
}

}  // namespace shardnat::flowlog
