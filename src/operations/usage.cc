#include "operations/usage.h"

#include <fmt/format.h>

#include <future>

#include "absl/strings/str_split.h"
#include "base/number.h"
#include "base/status.h"
#include "flowlog/wall_time.h"
#include "operations/disk_queries.h"
#include "os/clock.h"
#include "os/parallel.h"
#include "store/queries.h"
#include "usage/inventory.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using usage::Minute;
using usage::Period;

constexpr Duration kInventoryTimeout = 2s;
// A shard without a replica may be down for days, and must not slow every page meanwhile.
constexpr Duration kIdleShardTimeout = 400ms;
constexpr Duration kSumTimeout = 20s;  // A month from a disk with a cold cache.
constexpr int kMaxReadAttemptCount = 4;
constexpr size_t kMaxFilesPerRequest = 8192;  // Within admin::HttpLimits::body_bytes.
// An interval is read this long after its end, because a shard that starts may have a slow clock.
constexpr Duration kCompletionDelay = 2s;
constexpr Duration kEmptyPageSearchTime = 2s;

struct Listing {
  usage::ReadPlan plan;
  Minute first_retained_minute = 0;
  Minute open_minute = UINT32_MAX;      // The lowest of a member.
  Minute next_file_start = UINT32_MAX;  // See usage::Inventory.
  std::map<ShardId, std::string> errors;
};

absl::StatusOr<Listing> ListUsageFiles(OperatorClient& client, const store::ClusterState& state,
                                       Period period) {
  Listing listing;
  usage::Inventories inventories;
  const json body = {{"start", period.start}, {"end", period.end}};
  std::vector<std::string> serving_shards;
  std::vector<std::string> other_shards;
  for (const std::string& name : client.ListKnownNodes("shard-")) {
    ASSIGN_OR_RETURN(const ShardId shard, ParseShardId(name));
    (HoldsReplicas(state, shard) ? serving_shards : other_shards).push_back(name);
  }
  auto other_replies = std::async(std::launch::async, [&] {
    return client.CallNodes(other_shards, {"/v1/usage/files", body, kIdleShardTimeout});
  });
  NodeReplies replies =
      client.CallNodes(serving_shards, {"/v1/usage/files", body, kInventoryTimeout});
  replies.merge(other_replies.get());
  for (const auto& [name, reply] : replies) {
    ASSIGN_OR_RETURN(const ShardId shard, ParseShardId(name));
    absl::StatusOr<usage::Inventory> inventory =
        reply.ok() ? usage::ParseInventory(*reply) : reply.status();
    if (!inventory.ok()) {
      listing.errors[shard] = std::string(inventory.status().message());
      continue;
    }
    listing.next_file_start = std::min(listing.next_file_start, inventory->next_file_start);
    if (GetMembership(state, shard) != store::Membership::kRemoved) {
      listing.first_retained_minute =
          std::max(listing.first_retained_minute, inventory->first_retained_minute);
      listing.open_minute = std::min(listing.open_minute, inventory->open_minute);
    }
    inventories[shard] = *std::move(inventory);
  }
  listing.plan = PlanRead(state, inventories);
  return listing;
}

std::vector<std::string> DescribeSilentMembers(const Listing& listing) {
  std::vector<std::string> descriptions;
  for (const ShardId shard : listing.plan.silent_members) {
    const auto error = listing.errors.find(shard);
    descriptions.push_back(
        fmt::format("{}: {}", ToString(shard),
                    error == listing.errors.end() ? "no admin address" : error->second));
  }
  return descriptions;
}

absl::StatusOr<usage::Records> ReadRecords(OperatorClient& client, const usage::ReadPlan& plan,
                                           const usage::Query& query) {
  std::vector<std::pair<ShardId, json>> requests;
  for (const auto& [shard, names] : plan.files) {
    for (size_t index = 0; index < names.size(); ++index) {
      if (index % kMaxFilesPerRequest == 0) requests.emplace_back(shard, ToJson(query));
      requests.back().second["files"].push_back(ToString(names[index]));
    }
  }
  std::mutex mutex;
  usage::Records records;
  RETURN_IF_ERROR(os::RunInParallel(requests.size(), [&](size_t index) {
    const auto& [shard, body] = requests[index];
    ASSIGN_OR_RETURN(const json reply,
                     QueryDisk(client, ToString(shard), {"/v1/usage/sum", body, kSumTimeout}));
    const std::lock_guard lock(mutex);
    return AddEncodedRecords(query, reply.value("records", "?"), records);
  }));
  return records;
}

// Repeats `read` if a file or a shard has gone between its listing and its sum.
template <typename Read>
auto RetryRead(const Read& read) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = read();
    const absl::Status& status = result.status();
    if (attempt_count == kMaxReadAttemptCount ||
        !(absl::IsAborted(status) || absl::IsDataLoss(status))) {
      return result;
    }
  }
}

absl::Status CheckIsComplete(const store::ClusterState& state, const Listing& listing) {
  // A silent shard with a replica may still count. One without has stopped, and its files are
  // copied.
  const bool may_silent_shard_count = std::ranges::any_of(
      listing.plan.silent_members, [&](ShardId shard) { return HoldsReplicas(state, shard); });
  if (!may_silent_shard_count && listing.plan.gaps.empty()) return absl::OkStatus();
  std::vector<std::string> reasons = DescribeSilentMembers(listing);
  std::ranges::copy(listing.plan.gaps, std::back_inserter(reasons));
  return MakeError(absl::StatusCode::kUnavailable, "the usage may be incomplete: {}",
                   fmt::join(reasons, "; "));
}

// Reads at most a day, and skips the time after it in which no shard has a file.
absl::StatusOr<UsagePage> ReadPage(OperatorClient& client, const store::ClusterState& state,
                                   std::optional<TenantId> tenant, UsageCursor cursor,
                                   uint32_t limit, bool skips_expired) {
  const Minute length = cursor.interval_length;
  const auto round_down = [&](Minute minute) { return minute - minute % length; };
  const Minute start = cursor.next_key.interval_start;
  const Minute last_end = round_down(usage::ToMinute(flowlog::ReadWallClock() - kCompletionDelay));
  if (start >= last_end) return UsagePage{{}, cursor, true};
  Period period = {start, std::min(last_end, start + round_down(usage::kMinutesPerDay))};
  ASSIGN_OR_RETURN(const Listing listing, ListUsageFiles(client, state, period));
  RETURN_IF_ERROR(CheckIsComplete(state, listing));
  if (start < listing.first_retained_minute) {
    if (!skips_expired) {
      return MakeError(absl::StatusCode::kInvalidArgument,
                       "the cursor is at {}, but usage.retention_days keeps nothing before {}",
                       FormatMinute(start), FormatMinute(listing.first_retained_minute));
    }
    // The margin lets the caller read on before the cursor expires.
    cursor.next_key = {round_down(listing.first_retained_minute + usage::kMinutesPerHour + length)};
    return UsagePage{{}, cursor, false};
  }
  const Minute complete_end = std::max(start, std::min(last_end, round_down(listing.open_minute)));
  period.end = std::min(period.end, complete_end);
  UsagePage page = {{}, cursor};
  ASSIGN_OR_RETURN(page.records,
                   ReadRecords(client, listing.plan,
                               {period, length, tenant, false, cursor.next_key, limit + 1}));
  if (page.records.size() > limit) {
    page.next_cursor.next_key = page.records.rbegin()->first;
    page.records.erase(page.next_cursor.next_key);
    return page;
  }
  const Minute next_start =
      std::clamp(round_down(listing.next_file_start), period.end, complete_end);
  page.next_cursor.next_key = std::max(cursor.next_key, {next_start});
  page.is_last = next_start == complete_end;
  return page;
}

absl::StatusOr<flowlog::WallTime> ParseUsageTime(std::string_view text) {
  ASSIGN_OR_RETURN(const flowlog::WallTimeRange range, flowlog::ParseWallTime(text));
  return std::clamp<flowlog::WallTime>(range.first, {}, usage::GetStartTime(UINT32_MAX / 2));
}

}  // namespace

absl::StatusOr<Minute> ParseStartMinute(std::string_view text) {
  ASSIGN_OR_RETURN(const flowlog::WallTime time, ParseUsageTime(text));
  return usage::ToMinute(time);
}

absl::StatusOr<Minute> ParseEndMinute(std::string_view text) {
  ASSIGN_OR_RETURN(const flowlog::WallTime time, ParseUsageTime(text));
  return usage::ToMinute(std::chrono::ceil<std::chrono::minutes>(time));
}

std::string FormatMinute(Minute minute) {
  return flowlog::FormatWallTime(usage::GetStartTime(minute));
}

json ToJson(const usage::Counts& counts) {
  return {{"outbound_bytes", counts.outbound_bytes},
          {"inbound_bytes", counts.inbound_bytes},
          {"outbound_packets", counts.outbound_packets},
          {"inbound_packets", counts.inbound_packets}};
}

json ToJson(TenantId tenant, const UsageTotals& totals) {
  json result = ToJson(totals.counts);
  result.update({{"tenant", tenant},
                 {"from", FormatMinute(totals.period.start)},
                 {"to", FormatMinute(totals.period.end)},
                 {"silent_shards", totals.silent_shards}});
  return result;
}

absl::StatusOr<UsageTotals> SumUsage(OperatorClient& client, const store::ClusterState& state,
                                     TenantId tenant, Period period, bool lists_vms) {
  if (period.start > period.end) return absl::InvalidArgumentError("from is later than to");
  return RetryRead([&]() -> absl::StatusOr<UsageTotals> {
    ASSIGN_OR_RETURN(const Listing listing, ListUsageFiles(client, state, period));
    if (period.start != 0 && period.start < listing.first_retained_minute) {
      return MakeError(absl::StatusCode::kInvalidArgument,
                       "from is {}, but usage.retention_days keeps nothing before {}",
                       FormatMinute(period.start), FormatMinute(listing.first_retained_minute));
    }
    const Minute end =
        std::min(period.end, std::max(usage::ToMinute(flowlog::ReadWallClock()) + 1, period.start));
    UsageTotals totals = {
        .period = {std::clamp(listing.first_retained_minute, period.start, end), end},
        .gaps = listing.plan.gaps};
    for (const ShardId shard : listing.plan.silent_members)
      totals.silent_shards.push_back(ToString(shard));
    if (!totals.gaps.empty())
      std::ranges::copy(DescribeSilentMembers(listing), std::back_inserter(totals.gaps));
    ASSIGN_OR_RETURN(
        const usage::Records records,
        ReadRecords(client, listing.plan, {totals.period, UINT32_MAX, tenant, !lists_vms}));
    for (const auto& [key, counts] : records) {
      totals.counts += counts;
      if (lists_vms) totals.vms[key.vm] = counts;
    }
    return totals;
  });
}

absl::StatusOr<std::set<ShardId>> FindOtherUsageHolders(OperatorClient& client,
                                                        const store::ClusterState& state,
                                                        ShardId shard) {
  const admin::Request request = {"/v1/usage/files", json{{"start", 0}, {"end", UINT32_MAX}},
                                  kInventoryTimeout};
  std::vector<std::string> other_names = client.ListKnownNodes("shard-");
  std::erase(other_names, ToString(shard));
  NodeReplies replies = client.CallNodes(std::vector{ToString(shard)}, request);
  replies.merge(client.CallNodes(other_names, request));

  usage::Inventories inventories;
  bool is_usage_disabled = false;
  for (const auto& [name, reply] : replies) {
    ASSIGN_OR_RETURN(const ShardId id, ParseShardId(name));
    if (absl::IsFailedPrecondition(reply.status())) {  // It has no usage.directory.
      if (id == shard) return std::set<ShardId>();
      is_usage_disabled = true;
    } else if (reply.ok()) {
      ASSIGN_OR_RETURN(inventories[id], usage::ParseInventory(*reply));
    }
  }
  if (is_usage_disabled && inventories.empty()) return std::set<ShardId>();
  return FindOtherHolders(state, inventories, shard);
}

std::string ToString(const UsageCursor& cursor) {
  const usage::RecordKey& key = cursor.next_key;
  return fmt::format("{}.{}.{}.{}", cursor.interval_length, key.interval_start,
                     ToNumber(key.vm.tenant), ToNumber(key.vm.vm));
}

absl::StatusOr<UsageCursor> ParseUsageCursor(std::string_view text) {
  std::vector<std::string> parts = absl::StrSplit(std::string(text), '.');
  parts.resize(4);
  const auto parse_word = [&](size_t index) {
    return ParseNumber<uint32_t>(parts[index]).value_or(0);
  };
  const UsageCursor cursor = {
      parse_word(0),
      {parse_word(1),
       {TenantId{parse_word(2)}, VmId{ParseNumber<uint64_t>(parts[3]).value_or(0)}}}};
  const Minute length = cursor.interval_length;
  if (ToString(cursor) == text && length > 0 && length <= usage::kMinutesPerDay &&
      cursor.next_key.interval_start % length == 0) {
    return cursor;
  }
  return absl::InvalidArgumentError("it is not a cursor of the usage");
}

absl::StatusOr<UsagePage> FetchUsagePage(OperatorClient& client, const store::ClusterState& state,
                                         std::optional<TenantId> tenant, UsageCursor cursor,
                                         uint32_t limit, bool skips_expired) {
  const Time deadline = os::ReadClock() + kEmptyPageSearchTime;
  for (bool is_first = true;; is_first = false) {
    ASSIGN_OR_RETURN(UsagePage page, RetryRead([&] {
                       return ReadPage(client, state, tenant, cursor, limit, skips_expired);
                     }));
    if (!page.records.empty() || page.is_last || (!is_first && os::ReadClock() >= deadline))
      return page;
    cursor = page.next_cursor;
  }
}

}  // namespace shardnat::operations
