#include "operations/session_history.h"

#include <fmt/format.h>

#include "absl/strings/str_split.h"
#include "base/number.h"
#include "base/status.h"
#include "flowlog/history_codec.h"
#include "operations/disk_queries.h"
#include "os/parallel.h"

namespace shardnat::operations {
namespace {

using flowlog::FromUnixMilliseconds;
using flowlog::ToUnixMilliseconds;
using flowlog::WallTime;
using nlohmann::json;

constexpr Duration kHistoryScanTimeout = 20s;

// A silent shard must not cost the whole kHistoryScanTimeout.
absl::StatusOr<flowlog::HistoryScan> ScanShard(OperatorClient& client, const std::string& shard,
                                               const json& body) {
  RETURN_IF_ERROR(client.CallNode(shard, {.path = "/v1/keys", .timeout = 2s}).status());
  ASSIGN_OR_RETURN(const json reply,
                   QueryDisk(client, shard, {"/v1/history", body, kHistoryScanTimeout}));
  return flowlog::ParseHistoryScan(reply);
}

struct ShardScans {
  std::vector<flowlog::HistoryScan> scans;
  std::vector<std::string> shards;  // One for each scan.
  NodeReplies failures;
};

absl::StatusOr<ShardScans> ScanShards(OperatorClient& client,
                                      const flowlog::HistoryRequest& request) {
  const std::vector<std::string> shards = client.ListKnownNodes("shard-");
  const json body = ToJson(request);
  std::mutex mutex;
  ShardScans result;
  RETURN_IF_ERROR(os::RunInParallel(
      shards.size(),
      [&](size_t index) {
        absl::StatusOr<flowlog::HistoryScan> scan = ScanShard(client, shards[index], body);
        const std::lock_guard lock(mutex);
        if (scan.ok()) {
          result.scans.push_back(*std::move(scan));
          result.shards.push_back(shards[index]);
        } else {
          result.failures.emplace(shards[index], scan.status());
        }
        return absl::OkStatus();
      },
      shards.size()));
  return result;
}

// Two shards log each session, so the history is incomplete at a time for which two logs are
// missing.
absl::Status CheckLogs(ShardScans result, const store::ClusterState* state, WallTime start_time,
                       bool is_start_given) {
  std::vector<std::pair<WallTime, std::string>> gaps;  // Each has its end and its cause.
  for (size_t index = 0; index < result.scans.size(); ++index) {
    const flowlog::HistoryScan& scan = result.scans[index];
    if (!is_start_given) start_time = std::max(start_time, scan.retention_start);
    gaps.emplace_back(std::max(scan.retention_start, scan.loss_time),
                      result.shards[index] + (scan.loss_time > scan.retention_start
                                                  ? " has lost records"
                                                  : " has deleted its oldest records"));
  }
  std::map<std::string, WallTime> removal_times;
  if (state != nullptr) {
    removal_times = flowlog::ListRemovalTimes(*state);
  } else {
    for (flowlog::HistoryScan& scan : result.scans) removal_times.merge(scan.removal_times);
  }
  for (const auto& [shard, time] : removal_times) {
    if (std::ranges::count(result.shards, shard) > 0) continue;
    result.failures.erase(shard);
    gaps.emplace_back(time, shard + " was removed, and its log is not reachable");
  }
  for (const auto& [shard, failure] : result.failures) {
    gaps.emplace_back(WallTime::max(), failure.status().message());
  }
  std::erase_if(gaps, [&](const auto& gap) { return gap.first <= start_time; });
  if (gaps.size() < 2 && !result.scans.empty()) return absl::OkStatus();
  std::ranges::sort(gaps, std::greater());
  std::vector<std::string> causes;
  causes.reserve(gaps.size());
  for (const auto& [end_time, cause] : gaps) causes.push_back(cause);
  if (!result.failures.empty() || result.scans.empty()) {
    return MakeError(absl::StatusCode::kUnavailable, "the history is incomplete: {}",
                     fmt::join(causes, "; "));
  }
  return MakeFailedPrecondition("the history is incomplete before {}: {}",
                                flowlog::FormatWallTime(gaps[1].first), fmt::join(causes, "; "));
}

}  // namespace

std::string ToString(const flowlog::HistoryCursor& cursor) {
  return fmt::format("{}-{}-{}", ToUnixMilliseconds(cursor.end_time),
                     ToString(cursor.public_endpoint), ToUnixMilliseconds(cursor.last_match_time));
}

absl::StatusOr<flowlog::HistoryCursor> ParseHistoryCursor(std::string_view text) {
  constexpr uint64_t kTimeLimit = uint64_t{1} << 48;
  std::vector<std::string> parts = absl::StrSplit(std::string(text), '-');
  parts.resize(3);
  const auto parse_time = [](const std::string& part) {
    return FromUnixMilliseconds(
        static_cast<int64_t>(ParseNumber<uint64_t>(part).value_or(0) % kTimeLimit));
  };
  const flowlog::HistoryCursor cursor = {
      parse_time(parts[0]), ParseEndpoint(parts[1]).value_or(Endpoint{}), parse_time(parts[2])};
  if (ToString(cursor) == text) return cursor;
  return absl::InvalidArgumentError("it is not a cursor of the history");
}

absl::StatusOr<flowlog::WallTime> ParseFirstMoment(std::string_view text) {
  ASSIGN_OR_RETURN(const flowlog::WallTimeRange range, flowlog::ParseWallTime(text));
  return range.first;
}

absl::StatusOr<flowlog::WallTime> ParseLastMoment(std::string_view text) {
  ASSIGN_OR_RETURN(const flowlog::WallTimeRange range, flowlog::ParseWallTime(text));
  return range.last;
}

json DescribeEndedSession(const flowlog::BindingRecord& deletion) {
  const packet::FlowKey& flow = deletion.flow;
  return {{"tenant", flow.tenant},
          {"vm", deletion.vm},
          {"protocol", GetName(flow.protocol)},
          {"inside", ToString(flow.inside)},
          {"remote", flow.remote == Endpoint{} ? json() : json(ToString(flow.remote))},
          {"public", ToString(deletion.public_endpoint)},
          {"start_time", flowlog::FormatWallTime(deletion.start_time)},
          {"end_time", flowlog::FormatWallTime(deletion.time)},
          {"end_reason", GetName(deletion.end_reason)}};
}

absl::StatusOr<SessionHistoryPage> FetchHistoryPage(OperatorClient& client,
                                                    const store::ClusterState* state,
                                                    const flowlog::HistoryFilter& filter,
                                                    const flowlog::HistoryCursor& cursor,
                                                    bool is_start_given, size_t limit) {
  flowlog::HistoryRequest request{filter, cursor, limit};
  ASSIGN_OR_RETURN(ShardScans result, ScanShards(client, request));
  if (std::ranges::any_of(result.scans, &flowlog::HistoryScan::needs_margin)) {
    request.has_margin = true;
    ASSIGN_OR_RETURN(result, ScanShards(client, request));
  }
  SessionHistoryPage page{MergeScans(result.scans, request)};
  const bool is_undecided =
      std::ranges::any_of(result.scans, &flowlog::HistoryScan::undecided_count);
  page.completeness = CheckLogs(std::move(result), state, cursor.end_time, is_start_given);
  if (page.completeness.ok() && is_undecided) {
    page.completeness = absl::FailedPreconditionError(
        "the history is incomplete: sessions of that time were logged without their remote "
        "address, "
        "because flow_log.log_destinations was not set");
  }
  return page;
}

}  // namespace shardnat::operations
