#pragma once

// Reads the usage that the shards keep.

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "operations/operator_client.h"
#include "usage/query.h"

namespace shardnat::operations {

// These take what flowlog::ParseWallTime() does. They round outwards to whole minutes.
absl::StatusOr<usage::Minute> ParseStartMinute(std::string_view text);
absl::StatusOr<usage::Minute> ParseEndMinute(std::string_view text);
std::string FormatMinute(usage::Minute minute);

nlohmann::json ToJson(const usage::Counts& counts);

struct UsageTotals {
  usage::Period period;  // Without the minutes that have expired or have not begun.
  usage::Counts counts;
  usage::Table vms;
  std::vector<std::string> silent_shards;
  std::vector<std::string> gaps;  // Why counts may be missing.
};

// Without the VMs and the gaps.
nlohmann::json ToJson(TenantId tenant, const UsageTotals& totals);

// Sums the counts of `tenant`, up to the moment of the call. A `period.start` of 0 means the oldest
// retained minute, and any other start before that is an error. It seals a period that has ended,
// whose sum then never changes.
absl::StatusOr<UsageTotals> SumUsage(OperatorClient& client, const store::ClusterState& state,
                                     TenantId tenant, usage::Period period, bool lists_vms);

// The code is kUnavailable.
absl::Status MakeIncompleteUsageError(const std::vector<std::string>& gaps);

// Returns the members that would keep the counts of `shard` after its removal, or kUnavailable if
// it may have the only copy of some.
absl::StatusOr<std::set<ShardId>> FindOtherUsageHolders(OperatorClient& client,
                                                        const store::ClusterState& state,
                                                        ShardId shard);

struct UsageCursor {
  usage::Minute interval_length = 1;  // Intervals are counted from the Unix epoch.
  usage::RecordKey next_key;
};

std::string ToString(const UsageCursor& cursor);
absl::StatusOr<UsageCursor> ParseUsageCursor(std::string_view text);

struct UsagePage {
  usage::Records records;
  UsageCursor next_cursor;
  bool is_last = false;  // No further interval is complete yet.
};

// Returns at most `limit` records from `cursor` on, of the intervals that it can seal.
// Fails with kUnavailable if some of them may be missing. With `skips_expired`, a cursor before the
// retention period starts there, and otherwise fails with kInvalidArgument.
absl::StatusOr<UsagePage> FetchUsagePage(OperatorClient& client, const store::ClusterState& state,
                                         std::optional<TenantId> tenant, UsageCursor cursor,
                                         uint32_t limit, bool skips_expired);

}  // namespace shardnat::operations
