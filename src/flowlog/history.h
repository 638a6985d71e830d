#pragma once

// Finds ended sessions in flow logs. Each shard scans its own, and the caller merges the scans.

#include <compare>
#include <filesystem>
#include <optional>
#include <span>
#include <vector>

#include "absl/status/statusor.h"
#include "flowlog/record.h"

namespace shardnat::flowlog {

struct HistoryFilter {
  std::optional<TenantId> tenant;
  std::optional<Ipv4Address> inside_address;
  std::optional<Ipv4Address> remote_address;
  std::optional<Ipv4Address> public_address;
  WallTime latest_start_time = WallTime::max();
};

// A position in the order of end times.
struct HistoryCursor {
  WallTime end_time;  // With `public_endpoint`, the first key that has not been listed.
  Endpoint public_endpoint;
  // A live session is logged every hour, so the search ends when no record has matched for longer.
  WallTime last_match_time;

  bool operator==(const HistoryCursor&) const = default;
};

struct HistoryScan {
  std::vector<BindingRecord> deletions;
  // `deletions` is complete before this time. The maximum if the log has no later record.
  WallTime complete_end = WallTime::max();
  WallTime last_match_time;
  // Deletions that may match, but lack the remote address.
  uint64_t undecided_count = 0;
};

// Returns about `limit` deletions after `cursor`, with those around it that MergeScans() needs.
// Reads a bounded number of segments.
absl::StatusOr<HistoryScan> ScanHistory(const std::filesystem::path& directory,
                                        const HistoryFilter& filter, const HistoryCursor& cursor,
                                        size_t limit);

struct HistoryPage {
  std::vector<BindingRecord> sessions;  // May be empty before the last page.
  std::optional<HistoryCursor> next_cursor;
};

// Lists each session once, although both replicas have logged it, at slightly different times.
HistoryPage MergeScans(std::span<const HistoryScan> scans, const HistoryFilter& filter,
                       const HistoryCursor& cursor, size_t limit);

}  // namespace shardnat::flowlog
