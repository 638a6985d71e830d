#pragma once

// Finds ended sessions in flow logs. Each shard scans its own, and the caller merges the scans.

#include <compare>
#include <filesystem>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "absl/status/statusor.h"
#include "flowlog/block_range_cache.h"
#include "flowlog/record.h"
#include "store/cluster_state.h"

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

struct HistoryRequest {
  HistoryFilter filter;
  HistoryCursor cursor;
  size_t limit = 0;
  // Adds the deletions of the 2 s before and after the page, and the releases of kept ports, which
  // release 0.7.0 logs as deletions. See HistoryScan::needs_margin.
  bool has_margin = false;
};

struct HistoryScan {
  std::vector<BindingRecord> deletions;
  // `deletions` is complete before this time, and at it before `complete_end_endpoint`. The maximum
  // if the log has no later record.
  WallTime complete_end = WallTime::max();
  Endpoint complete_end_endpoint;
  WallTime last_match_time;
  // Deletions that may match, but lack the remote address.
  uint64_t undecided_count = 0;
  // One of `deletions` has no stamp, so its duplicate in another log has another time.
  bool needs_margin = false;
  // Earlier segments have been deleted. The Unix epoch if none has.
  WallTime retention_start;
  // The log lacks records before this time that may belong to this page: it has lost them, or it
  // has replaced another log. The Unix epoch if it lacks none.
  WallTime loss_time;
  // By name, when the removed shards were removed. For a reader without etcd.
  std::map<std::string, WallTime> removal_times;
};

// Returns the first `request.limit` deletions from the cursor on. Reads a bounded number of
// segments.
absl::StatusOr<HistoryScan> ScanHistory(const std::filesystem::path& directory,
                                        const HistoryRequest& request, BlockRangeCache& cache);

std::map<std::string, WallTime> ListRemovalTimes(const store::ClusterState& state);

struct HistoryPage {
  std::vector<BindingRecord> sessions;  // May be empty before the last page.
  std::optional<HistoryCursor> next_cursor;
};

// Lists each session once, although several replicas have logged it. If a scan needs a margin,
// `request` must have one.
HistoryPage MergeScans(std::span<const HistoryScan> scans, const HistoryRequest& request);

}  // namespace shardnat::flowlog
