#include "operations/usage_listing.h"

#include <fmt/format.h>

#include <future>

#include "base/status.h"
#include "flowlog/wall_time.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

NodeReplies RequestInventories(OperatorClient& client, std::span<const std::string> names,
                               usage::Period period, Duration timeout) {
  const nlohmann::json body = {{"start", period.start}, {"end", period.end}};
  return client.CallNodes(names, {"/v1/usage/files", body, timeout});
}

absl::Status AddInventoryReplies(const store::ClusterState& state, const NodeReplies& replies,
                                 UsageListing& listing) {
  const usage::Minute now = usage::ToMinute(flowlog::ReadWallClock());
  for (const auto& [name, reply] : replies) {
    ASSIGN_OR_RETURN(const ShardId shard, ParseShardId(name));
    absl::StatusOr<usage::Inventory> inventory =
        reply.ok() ? usage::ParseInventory(*reply) : reply.status();
    if (!inventory.ok()) {
      listing.errors[shard] = inventory.status();
      continue;
    }
    // A shard whose clock is ahead must not hide the retained minutes.
    inventory->first_retained_minute = std::min(inventory->first_retained_minute,
                                                now - std::min(now, inventory->retention_length));
    if (GetMembership(state, shard) != store::Membership::kRemoved) {
      listing.first_retained_minute =
          std::max(listing.first_retained_minute, inventory->first_retained_minute);
      listing.open_minute = std::min(listing.open_minute, inventory->open_minute);
    }
    listing.inventories[shard] = *std::move(inventory);
  }
  return absl::OkStatus();
}

}  // namespace

usage::Minute UsageListing::GetPresentMinute() const {
  return std::max(usage::ToMinute(flowlog::ReadWallClock()),
                  open_minute == UINT32_MAX ? 0 : open_minute);
}

usage::Minute UsageListing::GetSealableEnd() const {
  return std::min({open_minute, GetLastEndedMinute(), FindCommonStepMinute(inventories)});
}

usage::Minute GetLastEndedMinute() {
  constexpr Duration kCopyDelay = 2s;
  return usage::ToMinute(flowlog::ReadWallClock() - kCopyDelay);
}

absl::Status AddUsageInventories(OperatorClient& client, const store::ClusterState& state,
                                 std::span<const std::string> names, usage::Period period,
                                 Duration timeout, UsageListing& listing) {
  return AddInventoryReplies(state, RequestInventories(client, names, period, timeout), listing);
}

absl::StatusOr<UsageListing> ListUsageFiles(OperatorClient& client,
                                            const store::ClusterState& state, usage::Period period,
                                            Duration idle_shard_timeout) {
  std::vector<std::string> serving_shards;
  std::vector<std::string> idle_shards;
  for (const std::string& name : client.ListKnownNodes("shard-")) {
    ASSIGN_OR_RETURN(const ShardId shard, ParseShardId(name));
    (HoldsReplicas(state, shard) ? serving_shards : idle_shards).push_back(name);
  }
  auto idle_replies = std::async(std::launch::async, [&] {
    return RequestInventories(client, idle_shards, period, idle_shard_timeout);
  });
  NodeReplies replies = RequestInventories(client, serving_shards, period, kUsageListingTimeout);
  replies.merge(idle_replies.get());
  UsageListing listing = {period};
  RETURN_IF_ERROR(AddInventoryReplies(state, replies, listing));
  return listing;
}

absl::StatusOr<UsageListing> RepeatUsageListing(OperatorClient& client,
                                                const store::ClusterState& state,
                                                const UsageListing& listing, usage::Period period) {
  std::vector<std::string> names;
  for (const auto& [shard, inventory] : listing.inventories) names.push_back(ToString(shard));
  UsageListing result = {.period = period, .errors = listing.errors};
  RETURN_IF_ERROR(AddUsageInventories(client, state, names, period, kUsageListingTimeout, result));
  return result;
}

std::vector<std::string> DescribeSilentMembers(const store::ClusterState& state,
                                               const UsageListing& listing) {
  std::vector<std::string> descriptions;
  for (const ShardId shard : ListSilentMembers(state, listing.inventories)) {
    const auto error = listing.errors.find(shard);
    descriptions.push_back(fmt::format(
        "{}: {}", ToString(shard),
        error == listing.errors.end() ? "no admin address" : std::string(error->second.message())));
  }
  return descriptions;
}

}  // namespace shardnat::operations
