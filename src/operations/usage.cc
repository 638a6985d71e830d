#include "operations/usage.h"

#include <fmt/format.h>

#include <mutex>

#include "absl/strings/str_split.h"
#include "base/number.h"
#include "base/status.h"
#include "flowlog/wall_time.h"
#include "operations/disk_queries.h"
#include "operations/usage_sealing.h"
#include "os/clock.h"
#include "os/parallel.h"
#include "usage/read_plan.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using usage::Minute;
using usage::Period;

// A shard without a replica may be down for days, and must not slow every page meanwhile.
constexpr Duration kIdleShardTimeout = 400ms;
constexpr Duration kSumTimeout = 20s;  // A month from a disk with a cold cache.
constexpr int kMaxReadAttemptCount = 4;
constexpr size_t kMaxFilesPerRequest =
    8192;  // Within admin::HttpLimits::body_bytes, also as corrections.
constexpr Duration kEmptyPageSearchTime = 2s;

// What one attempt to read a period works with.
struct UsageView {
  UsageListing listing;
  usage::Ledger ledger;

  Minute GetFirstRetainedMinute() const {
    return std::max(listing.first_retained_minute, ledger.sealed.start);
  }
};

absl::StatusOr<UsageView> OpenView(OperatorClient& client, const store::ClusterState& state,
                                   Period period, Duration idle_shard_timeout) {
  if (state.intents.begin() == state.intents.end()) {
    return MakeIncompleteUsageError({"etcd lists no shard"});
  }
  UsageView view;
  ASSIGN_OR_RETURN(view.listing, ListUsageFiles(client, state, period, idle_shard_timeout));
  ASSIGN_OR_RETURN(view.ledger, FetchUsageLedger(client, view.listing));
  return view;
}

// Seals the minutes before `period.end`, unless that has been done.
absl::Status SealView(OperatorClient& client, const store::ClusterState& state, Period period,
                      UsageView& view) {
  if (view.ledger.sealed.end >= period.end) return absl::OkStatus();
  ASSIGN_OR_RETURN(view.ledger, SealUsage(client, state, view.listing, period.end));
  ASSIGN_OR_RETURN(view.listing, RepeatUsageListing(client, state, view.listing, period));
  return absl::OkStatus();
}

absl::StatusOr<usage::ReadPlan> PlanQuery(OperatorClient& client, const store::ClusterState& state,
                                          const usage::Query& query, UsageView& view) {
  if (const Period period = GetListingPeriod(view.ledger, query.period);
      !view.listing.period.Contains(period)) {
    ASSIGN_OR_RETURN(view.listing, RepeatUsageListing(client, state, view.listing, period));
  }
  return PlanRead(view.ledger, view.listing.inventories, query, view.listing.GetPresentMinute());
}

// The result includes the records that corrections have made zero, which count towards the limit.
absl::StatusOr<usage::Records> ReadRecords(OperatorClient& client, const usage::ReadPlan& plan,
                                           const usage::Query& query, Minute sealed_end) {
  json empty_request = ToJson(query);
  empty_request.update({{"files", json::array()}, {"sealed_end", sealed_end}});
  std::vector<std::pair<ShardId, json>> requests;
  const auto add_requests = [&](const auto& entries_by_shard, const char* key, const auto& encode) {
    for (const auto& [shard, entries] : entries_by_shard) {
      for (size_t index = 0; index < entries.size(); ++index) {
        if (index % kMaxFilesPerRequest == 0) requests.emplace_back(shard, empty_request);
        requests.back().second[key].push_back(encode(entries[index]));
      }
    }
  };
  add_requests(plan.files, "files", [](const auto& name) { return ToString(name); });
  add_requests(plan.corrections, "corrections", [](const auto& entry) { return ToJson(entry); });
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

void EraseZeroRecords(usage::Records& records) {
  absl::erase_if(records, [](const auto& record) { return record.second == usage::Counts(); });
}

// Repeats `read` if a file has been replaced or found damaged, or the ledger has changed meanwhile.
template <typename Read>
std::invoke_result_t<Read> RetryRead(const Read& read) {
  for (int attempt_count = 1;; ++attempt_count) {
    auto result = read();
    const absl::Status& status = result.status();
    if (!(absl::IsAborted(status) || absl::IsDataLoss(status))) return result;
    if (attempt_count == kMaxReadAttemptCount) return absl::UnavailableError(status.message());
  }
}

// Reads at most a day, and skips the time after it in which the ledger has no counts.
absl::StatusOr<UsagePage> ReadPage(OperatorClient& client, const store::ClusterState& state,
                                   std::optional<TenantId> tenant, UsageCursor cursor,
                                   uint32_t limit, bool skips_expired) {
  const Minute length = cursor.interval_length;
  const auto round_down = [&](Minute minute) { return minute - minute % length; };
  const Minute start = cursor.next_key.interval_start;
  const Minute last_end = round_down(GetLastEndedMinute());
  if (start >= last_end) return UsagePage{{}, cursor, true};
  Period period = {start, std::min(last_end, start + round_down(usage::kMinutesPerDay))};
  ASSIGN_OR_RETURN(UsageView view, OpenView(client, state, period, kIdleShardTimeout));
  const Minute complete_end =
      round_down(std::max(view.listing.GetSealableEnd(), view.ledger.sealed.end));
  if (start >= complete_end) return UsagePage{{}, cursor, true};
  period.end = std::min(period.end, complete_end);
  if (const absl::Status status = SealView(client, state, period, view); !status.ok()) {
    return absl::IsAborted(status) ? status
                                   : MakeIncompleteUsageError({std::string(status.message())});
  }
  if (const Minute first_retained = view.GetFirstRetainedMinute(); start < first_retained) {
    if (!skips_expired) {
      return MakeError(absl::StatusCode::kInvalidArgument,
                       "the cursor is at {}, but usage.retention_days keeps nothing before {}",
                       FormatMinute(start), FormatMinute(first_retained));
    }
    // The margin lets the caller read on before the cursor expires.
    cursor.next_key = {round_down(first_retained + usage::kMinutesPerHour + length)};
    return UsagePage{{}, cursor, false};
  }
  usage::Query query = {period, length, tenant, false, cursor.next_key, limit + 1};
  ASSIGN_OR_RETURN(usage::ReadPlan plan, PlanQuery(client, state, query, view));
  // The intervals before a lost file stay readable.
  while (!plan.gaps.empty() && query.period.end - start > length) {
    query.period.end = start + round_down((query.period.end - start) / 2);
    ASSIGN_OR_RETURN(plan, PlanQuery(client, state, query, view));
  }
  if (!plan.gaps.empty()) {
    std::ranges::copy(DescribeSilentMembers(state, view.listing), std::back_inserter(plan.gaps));
    return MakeIncompleteUsageError(plan.gaps);
  }
  UsagePage page = {{}, cursor};
  ASSIGN_OR_RETURN(page.records, ReadRecords(client, plan, query, view.ledger.sealed.end));
  if (page.records.size() > limit) {
    page.next_cursor.next_key = page.records.rbegin()->first;
    page.records.erase(page.next_cursor.next_key);
  } else {
    const Minute next_start = round_down(FindNextCounts(view.ledger, query.period.end));
    page.next_cursor.next_key = {next_start};
    page.is_last = next_start >= complete_end;
  }
  EraseZeroRecords(page.records);
  return page;
}

absl::StatusOr<UsageTotals> ReadTotals(OperatorClient& client, const store::ClusterState& state,
                                       TenantId tenant, Period period, bool lists_vms) {
  const Minute last_end = GetLastEndedMinute();
  const bool has_ended = period.end <= last_end;
  // Until a seal gives them a minute, the late counts of all periods belong to the present.
  ASSIGN_OR_RETURN(
      UsageView view,
      OpenView(client, state, has_ended ? period : Period{0, UINT32_MAX}, kUsageListingTimeout));
  UsageTotals totals;
  if (has_ended) {
    absl::Status status = SealView(client, state, period, view);
    if (absl::IsAborted(status)) return status;
    if (!status.ok()) totals.gaps.emplace_back(status.message());
  }
  const Minute first_retained = view.GetFirstRetainedMinute();
  if (period.start != 0 && period.start < first_retained) {
    return MakeError(absl::StatusCode::kInvalidArgument,
                     "from is {}, but usage.retention_days keeps nothing before {}",
                     FormatMinute(period.start), FormatMinute(first_retained));
  }
  period.start = std::clamp(first_retained, period.start, period.end);
  const Minute present = std::max(view.listing.GetPresentMinute(), view.ledger.sealed.end);
  totals.period = {period.start, std::clamp(present + 1, period.start, period.end)};
  const usage::Query query = {period, UINT32_MAX, tenant, !lists_vms};
  ASSIGN_OR_RETURN(const usage::ReadPlan plan, PlanQuery(client, state, query, view));
  std::ranges::copy(plan.gaps, std::back_inserter(totals.gaps));
  for (const ShardId shard : ListSilentMembers(state, view.listing.inventories)) {
    totals.silent_shards.push_back(ToString(shard));
  }
  if (!totals.silent_shards.empty() && period.end > std::max(last_end, view.ledger.sealed.end)) {
    totals.gaps.push_back(fmt::format(
        "a period that ends after {} needs an answer from every shard", FormatMinute(last_end)));
  }
  if (!totals.gaps.empty()) {
    std::ranges::copy(DescribeSilentMembers(state, view.listing), std::back_inserter(totals.gaps));
  }
  ASSIGN_OR_RETURN(usage::Records records,
                   ReadRecords(client, plan, query, view.ledger.sealed.end));
  EraseZeroRecords(records);
  for (const auto& [key, counts] : records) {
    totals.counts += counts;
    if (lists_vms) totals.vms[key.vm] = counts;
  }
  return totals;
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
  return RetryRead([&] { return ReadTotals(client, state, tenant, period, lists_vms); });
}

absl::Status MakeIncompleteUsageError(const std::vector<std::string>& gaps) {
  constexpr size_t kMaxListedGapCount = 12;
  const std::span listed = std::span(gaps).first(std::min(gaps.size(), kMaxListedGapCount));
  return MakeError(absl::StatusCode::kUnavailable, "the usage may be incomplete: {}{}",
                   fmt::join(listed, "; "), listed.size() < gaps.size() ? "; ..." : "");
}

absl::StatusOr<std::set<ShardId>> FindOtherUsageHolders(OperatorClient& client,
                                                        const store::ClusterState& state,
                                                        ShardId shard) {
  std::vector<std::string> other_names = client.ListKnownNodes("shard-");
  std::erase(other_names, ToString(shard));
  UsageListing listing;
  for (const std::vector<std::string>& names : {std::vector{ToString(shard)}, other_names}) {
    RETURN_IF_ERROR(
        AddUsageInventories(client, state, names, {0, UINT32_MAX}, kUsageListingTimeout, listing));
  }
  for (const auto& [id, error] : listing.errors) {
    const bool has_no_directory = absl::IsFailedPrecondition(error);
    if (has_no_directory && (id == shard || listing.inventories.empty()))
      return std::set<ShardId>();
  }
  return FindOtherHolders(state, listing.inventories, shard);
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
