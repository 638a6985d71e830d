#include "operations/usage_sealing.h"

#include <fmt/format.h>

#include <mutex>

#include "base/status.h"
#include "operations/disk_queries.h"
#include "os/parallel.h"
#include "store/keys.h"
#include "usage/holders.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using usage::FileName;
using usage::Ledger;

constexpr Duration kLedgerTimeout = 5s;
constexpr Duration kPinTimeout = 20s;
constexpr size_t kMaxPinsPerRequest = 64;

// It sorts after the cluster's own records, so that their listings omit it.
std::string GetUsageLedgerKey() { return fmt::format("{}usage_ledger", store::kKeyPrefix); }

absl::Status CheckIsSealable(const store::ClusterState& state, const UsageListing& listing,
                             usage::Minute min_end) {
  std::vector<std::string> reasons;
  for (const ShardId source : ListUncoveredSources(state, listing.inventories)) {
    reasons.push_back(
        fmt::format("no shard that answers is known to have all counts of {}", ToString(source)));
  }
  if (!reasons.empty()) {
    std::ranges::copy(DescribeSilentMembers(state, listing), std::back_inserter(reasons));
  }
  for (const auto& [shard, inventory] : listing.inventories) {
    if (inventory.open_minute < min_end && inventory.open_minute == listing.open_minute) {
      reasons.push_back(
          fmt::format("{} has yet to copy its counts, or its clock is behind", ToString(shard)));
    }
  }
  if (FindCommonStepMinute(listing.inventories) < min_end) {
    reasons.emplace_back(
        "the clocks of most shards have stepped forward; correct them or, if they are right, wait "
        "for the size of the step, at most one day, or restart the shards one by one");
  }
  if (reasons.empty()) return absl::OkStatus();
  return MakeError(absl::StatusCode::kUnavailable, "{}", fmt::join(reasons, "; "));
}

usage::SealRequest MakeSealRequest(const UsageListing& listing, const Ledger& ledger) {
  const usage::Minute end = listing.GetSealableEnd();
  const usage::Minute present = listing.GetPresentMinute();
  usage::SealRequest request = {
      {std::min(listing.first_retained_minute, end), end},
      present,
      ListLatestFiles(listing.inventories, GetOpenPeriod(ledger, present))};
  std::set<usage::WriterId> writers;
  for (const FileName& name : request.files) {
    request.period.start = std::min(request.period.start, name.id.start);
    writers.insert(name.id.GetWriter());
  }
  for (const auto& [shard, inventory] : listing.inventories) {
    if (inventory.open_minute < end) continue;
    if (inventory.incarnation) {
      request.final_writers.push_back({shard, *inventory.incarnation});
    } else {  // A shard of 0.7.0 does not say which of its writers runs.
      std::ranges::copy_if(writers, std::back_inserter(request.final_writers),
                           [id = shard](usage::WriterId writer) { return writer.shard == id; });
    }
  }
  return request;
}

// Succeeds if each version that the ledger needs is pinned on some shard. It skips those that no
// answering shard holds, because only the queries of their minutes depend on them.
absl::Status PinLedgerFiles(OperatorClient& client, const store::ClusterState& state,
                            const UsageListing& listing, const Ledger& ledger) {
  const usage::HolderIndex holders = IndexHolders(listing.inventories);
  const bool has_silent_member = !ListSilentMembers(state, listing.inventories).empty();
  std::set<FileName> unpinned_names;
  std::map<ShardId, std::vector<FileName>> names_by_holder;
  for (const FileName& name : ListFilesToPin(ledger)) {
    const auto copies = holders.find(name);
    if (copies == holders.end() || holders.contains(ToPinnedName(name))) continue;
    for (const ShardId holder : copies->second) {
      if (!listing.inventories.at(holder).SupportsLedger()) continue;
      names_by_holder[holder].push_back(name);
      unpinned_names.insert(name);
    }
    // If all members answer, no later version exists, and a pin can wait for the upgrade.
    if (!unpinned_names.contains(name) &&
        (has_silent_member || std::ranges::count(ledger.moves, name, &usage::Move::file) > 0)) {
      return MakeError(absl::StatusCode::kUnavailable,
                       "{} may be incomplete or late, and only shards of 0.7.0 hold it; upgrade {}",
                       ToString(name), ToString(copies->second.front()));
    }
  }
  const std::vector<std::pair<ShardId, std::vector<FileName>>> requests(names_by_holder.begin(),
                                                                        names_by_holder.end());
  std::mutex mutex;
  const absl::Status status = os::RunInParallel(requests.size(), [&](size_t index) {
    std::span<const FileName> names = requests[index].second;
    while (!names.empty()) {
      const auto part = names.first(std::min(names.size(), kMaxPinsPerRequest));
      json body;
      for (const FileName& name : part) {
        body["files"].push_back({{"name", ToString(name)},
                                 {"needs_copy", holders.at(name).size() < usage::kCopyCount}});
      }
      RETURN_IF_ERROR(
          QueryDisk(client, ToString(requests[index].first), {"/v1/usage/pin", body, kPinTimeout})
              .status());
      const std::lock_guard lock(mutex);
      for (const FileName& name : part) unpinned_names.erase(name);
      names = names.subspan(part.size());
    }
    return absl::OkStatus();
  });
  return unpinned_names.empty() ? absl::OkStatus() : status;
}

// Asks all shards that can keep a ledger, and needs one: a shard that fails counts as silent.
absl::Status CopyLedger(OperatorClient& client, const UsageListing& listing, const Ledger& ledger) {
  std::vector<ShardId> shards;
  for (const auto& [shard, inventory] : listing.inventories) {
    if (inventory.SupportsLedger()) shards.push_back(shard);
  }
  const admin::Request request = {"/v1/usage/store_ledger", json{{"ledger", EncodeLedger(ledger)}},
                                  kLedgerTimeout};
  std::atomic<size_t> copy_count = 0;
  const absl::Status status = os::RunInParallel(shards.size(), [&](size_t index) {
    RETURN_IF_ERROR(QueryDisk(client, ToString(shards[index]), request).status());
    ++copy_count;
    return absl::OkStatus();
  });
  return copy_count > 0 ? absl::OkStatus() : status;
}

absl::StatusOr<Ledger> ExtendLedger(OperatorClient& client, const store::ClusterState& state,
                                    const UsageListing& first_listing, usage::Minute min_end) {
  etcd::Client& store = client.GetStore();
  const std::string key = GetUsageLedgerKey();
  ASSIGN_OR_RETURN(const store::TransactionResult read,
                   store.Execute({.reads = {key}}, kLedgerTimeout));
  const store::KeyValue& stored = read.reads.at(0);
  Ledger ledger;
  if (stored.revision != 0) {
    ASSIGN_OR_RETURN(ledger, usage::DecodeLedger(stored.value));
  }
  if (ledger.sealed.end >= min_end) return ledger;

  // Late files can be of any minute.
  ASSIGN_OR_RETURN(const UsageListing listing,
                   RepeatUsageListing(client, state, first_listing, {0, UINT32_MAX}));
  ASSIGN_OR_RETURN(Ledger copy, FetchUsageLedger(client, listing));
  if (copy.sequence >= ledger.sequence) ledger = std::move(copy);
  if (ledger.sealed.end >= min_end) return ledger;
  RETURN_IF_ERROR(CheckIsSealable(state, listing, min_end));
  const usage::SealRequest request = MakeSealRequest(listing, ledger);
  if (request.period.end < min_end) return absl::AbortedError("the clock has been set back");
  ledger = SealMinutes(std::move(ledger), request);
  RETURN_IF_ERROR(PinLedgerFiles(client, state, listing, ledger));
  ASSIGN_OR_RETURN(
      const store::TransactionResult write,
      store.Execute({{{key, stored.revision}}, {{key, EncodeLedger(ledger)}}}, kLedgerTimeout));
  if (write.outcome == store::Outcome::kApplied) return ledger;
  return absl::AbortedError("another reader has changed the usage ledger");
}

}  // namespace

absl::StatusOr<Ledger> FetchUsageLedger(OperatorClient& client, const UsageListing& listing) {
  const auto latest = std::ranges::max_element(
      listing.inventories, {}, [](const auto& entry) { return entry.second.ledger_sequence; });
  if (latest == listing.inventories.end() || latest->second.ledger_sequence == 0) return Ledger();
  ASSIGN_OR_RETURN(const json reply,
                   client.CallNode(ToString(latest->first),
                                   {"/v1/usage/ledger", json::object(), kLedgerTimeout}));
  return usage::DecodeLedger(reply.value("ledger", ""));
}

absl::StatusOr<Ledger> SealUsage(OperatorClient& client, const store::ClusterState& state,
                                 const UsageListing& listing, usage::Minute min_end) {
  absl::StatusOr<Ledger> ledger = ExtendLedger(client, state, listing, min_end);
  const absl::Status status = ledger.ok() ? CopyLedger(client, listing, *ledger) : ledger.status();
  if (status.ok()) return ledger;
  const bool is_transient = absl::IsAborted(status) || absl::IsDataLoss(status);
  return absl::Status(is_transient ? absl::StatusCode::kAborted : absl::StatusCode::kUnavailable,
                      status.message());
}

}  // namespace shardnat::operations
