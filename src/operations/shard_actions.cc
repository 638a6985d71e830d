#include "operations/shard_actions.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/status.h"
#include "operations/key_problems.h"
#include "operations/usage.h"
#include "os/polling.h"
#include "store/actions.h"
#include "store/keys.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

using store::ClusterState;

constexpr Duration kRegistrationTimeout = 5s;
constexpr Duration kSeenSlicesTimeout = 2s;
constexpr Duration kProtectionTimeout = 60s;
// After a removal, the new holders of usage files start to copy them within 1 s.
constexpr Duration kUsageCopyTimeout = 10s;
constexpr Duration kPollInterval = 25ms;
constexpr Duration kProgressInterval = 200ms;
constexpr absl::StatusCode kUnavailable = absl::StatusCode::kUnavailable;

absl::Status CheckShardIsActive(const ShardStatus& shard) {
  if (!shard.node.IsReachable()) {
    return MakeError(kUnavailable, "{} is down: {}", shard.node.name, shard.node.error);
  }
  if (!shard.is_member || (!shard.is_draining && !shard.is_evacuating)) return absl::OkStatus();
  return MakeFailedPrecondition("{0} is {1}; revert that with `shardnat shard undrain {0}`",
                                shard.node.name,
                                shard.is_draining ? GetName(shard.state) : "evacuated");
}

absl::Status CheckShardsCanBeAdded(const ClusterStatus& status, std::span<const ShardId> shards) {
  if (!status.store_error.empty()) return absl::UnavailableError(status.store_error);
  for (const ShardId id : shards) {
    const ShardStatus* shard = status.FindShard(id);
    if (shard == nullptr || !shard->prefix.has_value()) {
      return MakeError(kUnavailable, "{} has not registered in etcd; start it first", ToString(id));
    }
    RETURN_IF_ERROR(CheckShardIsActive(*shard));
    RETURN_IF_ERROR(CheckKeysOfNewShard(status, shard->node));
  }
  return absl::OkStatus();
}

absl::Status CheckSlice(const SliceStatus& slice) {
  if (slice.problem.empty()) return absl::OkStatus();
  return MakeError(kUnavailable, "slice {}: {}", ToString(slice.prefix), slice.problem);
}

absl::Status CheckOwnsNativeSlices(const ClusterStatus& status, ShardId shard) {
  for (const SliceStatus& slice : status.slices) {
    if (slice.native_shard != shard) continue;
    RETURN_IF_ERROR(CheckSlice(slice));
    if (slice.owner != shard) {
      return MakeError(kUnavailable, "slice {} is still on {}", ToString(slice.prefix),
                       ToString(slice.owner));
    }
  }
  return absl::OkStatus();
}

// A slice whose addresses belonged to a removed slice starts with every port in quarantine, and
// would refuse the new flows of its buckets.
bool IsQuarantined(const SliceStatus& slice) {
  if (slice.report.is_null()) return false;
  const nlohmann::json& ports = slice.report.at("ports");
  return ports.at("total") != 0 && ports.at("quarantined") == ports.at("total");
}

// Returns text such as "12 sessions (7 on shard-0, 5 on shard-2)" for the shard's native slices, or
// nothing if they have none.
std::optional<std::string> DescribeSessions(const ClusterStatus& status, ShardId shard) {
  std::map<ShardId, uint64_t> counts_by_owner;
  for (const SliceStatus& slice : status.slices) {
    if (slice.BelongsTo(shard) && slice.session_count > 0) {
      counts_by_owner[slice.owner] += slice.session_count;
    }
  }
  if (counts_by_owner.empty()) return std::nullopt;
  uint64_t total = 0;
  std::vector<std::string> parts;
  for (const auto& [owner, count] : counts_by_owner) {
    total += count;
    parts.push_back(fmt::format("{} on {}", count, ToString(owner)));
  }
  return fmt::format("{} sessions ({})", total, fmt::join(parts, ", "));
}

absl::Status CheckEvacuation(const ClusterStatus& status, const ShardStatus& shard) {
  if (!shard.is_evacuating) {
    return MakeFailedPrecondition("the evacuation of {} was cancelled", shard.node.name);
  }
  RETURN_IF_ERROR(status.CheckSafeToStop(shard));
  if (!shard.node.IsReachable() || shard.node.report.at("slices").empty()) return absl::OkStatus();
  return absl::UnavailableError("still relaying packets to the new owners");
}

absl::Status CheckDrain(const ClusterStatus& status, const ShardStatus& shard) {
  if (shard.is_drained) return absl::OkStatus();
  if (!shard.is_draining)
    return MakeFailedPrecondition("the drain of {} was cancelled", shard.node.name);
  const std::optional<std::string> leases = status.DescribeAwaitedLeases(
      [&](const SliceStatus& slice) { return slice.BelongsTo(shard.id); });
  if (const auto sessions = DescribeSessions(status, shard.id)) {
    return MakeError(kUnavailable, "{} remain{}", *sessions,
                     leases ? ", and some wait for a former replica's lease" : "");
  }
  if (leases) return MakeError(kUnavailable, "waiting for a former replica's lease: {}", *leases);
  uint64_t referral_count = 0;
  for (const SliceStatus& slice : status.slices) {
    if (!slice.BelongsTo(shard.id) || slice.report.is_null()) continue;
    referral_count += slice.report.value("referral_count", uint64_t{0});
  }
  if (referral_count > 0) {
    return MakeError(kUnavailable, "{} flows that it referred to other slices remain",
                     referral_count);
  }
  RETURN_IF_ERROR(status.CheckSafeToStop(shard));
  return absl::UnavailableError("its slices still hold buckets");
}

// Returns the members that have copies of all usage counts on `shard`.
absl::StatusOr<std::set<ShardId>> WaitForUsageCopies(OperatorClient& client,
                                                     const ClusterState& state, ShardId shard) {
  absl::StatusOr<std::set<ShardId>> holders;
  os::RetryWhileUnavailable(kUsageCopyTimeout, kProgressInterval, [&] {
    return (holders = FindOtherUsageHolders(client, state, shard)).status();
  }).IgnoreError();
  if (!absl::IsUnavailable(holders.status())) return holders;
  return MakeError(kUnavailable,
                   "removing {} could lose usage counts: {}. Start any shard that is down, and "
                   "repeat the command, or pass --force to discard them",
                   ToString(shard), std::string(holders.status().message()));
}

absl::Status RemoveShardWithoutLoss(OperatorClient& client, ShardId shard) {
  ASSIGN_OR_RETURN(const store::ClusterStatePointer checked_state, client.ReadCheckedState());
  RETURN_IF_ERROR(PlanRemoval(*checked_state, shard, /*discard_sessions=*/false).status());
  std::set<ShardId> holders;
  if (GetMembership(*checked_state, shard) != store::Membership::kRemoved) {
    ASSIGN_OR_RETURN(holders, WaitForUsageCopies(client, *checked_state, shard));
  }
  const auto plan = [&](const ClusterState& state) -> absl::StatusOr<store::Transaction> {
    ASSIGN_OR_RETURN(store::Transaction transaction,
                     PlanRemoval(state, shard, /*discard_sessions=*/false));
    // Two concurrent removals must not each rely on the other's copies.
    for (const ShardId holder : holders) {
      if (GetMembership(state, holder) == store::Membership::kRemoved) {
        return MakeError(absl::StatusCode::kAborted,
                         "{}, which has copies of the usage counts on {}, has just been removed; "
                         "repeat the command",
                         ToString(holder), ToString(shard));
      }
      transaction.conditions.push_back(
          {store::GetIntentKey(holder), state.intents.Find(holder)->revision});
    }
    return transaction;
  };
  return client.ApplyCheckedChange(plan).status();
}

absl::Status RemoveShard(OperatorClient& client, ShardId shard, bool is_forced) {
  if (is_forced) {
    const auto plan = [&](const ClusterState& state) {
      return PlanRemoval(state, shard, /*discard_sessions=*/true);
    };
    return client.ApplyCheckedChange(plan).status();
  }
  absl::Status status = RemoveShardWithoutLoss(client, shard);
  if (!absl::IsFailedPrecondition(status)) return status;
  const std::optional<std::string> sessions = DescribeSessions(client.GetStatus(), shard);
  if (!sessions.has_value()) return status;
  return MakeFailedPrecondition(
      "removing {0} would lose {1}; run `shardnat shard drain {0} --wait` first, or pass --force",
      ToString(shard), *sessions);
}

}  // namespace

// The hosts' flows outlive the loss of every shard and of etcd's data, and so do their maps. All
// hosts get the same maps, so a missing or malformed reply is ignored.
store::SeenSlices ListSlicesSeenByHosts(OperatorClient& client) {
  store::SeenSlices slices;
  for (const auto& [host, reply] :
       client.CallNodes(client.ListKnownNodes("host-"),
                        {.path = "/v1/seen-slices", .timeout = kSeenSlicesTimeout})) {
    if (!reply.ok() || !reply->contains("slices")) continue;
    for (const auto& [prefix_text, id] : reply->at("slices").items()) {
      const absl::StatusOr<Ipv4Prefix> prefix = ParseIpv4Prefix(prefix_text);
      if (prefix.ok() && id.is_number_unsigned()) slices.emplace(*prefix, id.get<SliceId>());
    }
  }
  return slices;
}

absl::Status WaitForUsableSlices(OperatorClient& client,
                                 const std::function<bool(const SliceStatus&)>& is_selected,
                                 Duration timeout) {
  return os::RetryWhileUnavailable(timeout, kProgressInterval, [&]() -> absl::Status {
    ClusterStatus status;
    RETURN_IF_ERROR(
        os::RetryWhileUnavailable(std::min(timeout, kProtectionTimeout), kPollInterval, [&] {
          status = client.GetStatus();
          if (!status.store_error.empty()) return absl::UnavailableError(status.store_error);
          std::erase_if(status.slices, std::not_fn(is_selected));
          for (const SliceStatus& slice : status.slices) RETURN_IF_ERROR(CheckSlice(slice));
          return absl::OkStatus();
        }));
    // The quarantine ends by itself, so kProtectionTimeout does not apply to it.
    if (std::ranges::none_of(status.slices, IsQuarantined)) return absl::OkStatus();
    return absl::UnavailableError("the ports are still in quarantine; repeat the command");
  });
}

void WaitForRoutePropagation(const ClusterStatus& status) {
  double delay_s = 0;
  for (const NodeStatus* node : status.GetNodes()) {
    if (node->IsReachable())
      delay_s = std::max(delay_s, node->report.value("route_propagation_s", 0.0));
  }
  std::this_thread::sleep_for(std::chrono::duration<double>(delay_s));
}

absl::Status AddShards(OperatorClient& client, std::span<const ShardId> shards, Duration timeout) {
  client.IncludeShards(shards);
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kRegistrationTimeout, kPollInterval, [&] {
    return CheckShardsCanBeAdded(client.GetStatus(), shards);
  }));
  const store::SeenSlices seen_slices = ListSlicesSeenByHosts(client);
  store::ClusterStatePointer latest;
  for (const ShardId shard : shards) {
    const auto plan = [&](const ClusterState& state) {
      return PlanSliceCreation(state, shard, store::kDefaultSliceCount, seen_slices);
    };
    ASSIGN_OR_RETURN(latest, client.ApplyCheckedChange(plan));
  }
  // The first shard of a cluster can have no buddy yet, and takes no bucket from another shard.
  const auto is_member = [](const auto& entry) {
    return entry.second.membership != store::Membership::kRemoved;
  };
  if (latest != nullptr &&
      std::count_if(latest->intents.begin(), latest->intents.end(), is_member) > 1) {
    const auto is_added = [&](const SliceStatus& slice) {
      return std::ranges::any_of(shards, std::bind_front(&SliceStatus::BelongsTo, &slice));
    };
    RETURN_IF_ERROR(WaitForUsableSlices(client, is_added, timeout));
  }
  WaitForRoutePropagation(client.GetStatus());
  Random random = Random::CreateFromEntropy();
  const auto plan = [&](const ClusterState& state) { return PlanPlacement(state, shards, random); };
  return client.ApplyCheckedChange(plan).status();
}

absl::Status StartShardAction(OperatorClient& client, ShardAction action,
                              std::span<const ShardId> shards, bool is_forced, Duration timeout) {
  if (action == ShardAction::kAdd) return AddShards(client, shards, timeout);
  std::vector<std::string> extra_keys;
  if (action == ShardAction::kDrain) extra_keys.emplace_back(store::kAddressKeyPrefix);
  for (const ShardId shard : shards) {
    const auto plan = [&](const ClusterState& state) -> absl::StatusOr<store::Transaction> {
      if (action == ShardAction::kDrain) return PlanDrain(state, shard);
      if (action == ShardAction::kUndrain) return PlanUndrain(state, shard);
      return PlanEvacuation(state, shard);
    };
    RETURN_IF_ERROR(action == ShardAction::kRemove
                        ? RemoveShard(client, shard, is_forced)
                        : client.ApplyCheckedChange(plan, extra_keys).status());
  }
  return absl::OkStatus();
}

absl::Status CheckMapPropagation(const ClusterStatus& status) {
  for (const ShardStatus& shard : status.shards) {
    if (shard.node.IsReachable() && shard.node.GetMapVersion() < status.map_version) {
      return MakeError(kUnavailable, "{} has not loaded map version {}", shard.node.name,
                       status.map_version);
    }
  }
  return absl::OkStatus();
}

absl::Status CheckShardAction(const ClusterStatus& status, ShardAction action, ShardId shard) {
  if (!status.store_error.empty()) return absl::UnavailableError(status.store_error);
  if (action == ShardAction::kRemove) return CheckMapPropagation(status);
  const ShardStatus* entry = status.FindShard(shard);
  if (entry == nullptr || !entry->is_member) {
    return MakeFailedPrecondition("{} is no longer a member of the cluster", ToString(shard));
  }
  if (action == ShardAction::kDrain) return CheckDrain(status, *entry);
  if (action == ShardAction::kEvacuate) return CheckEvacuation(status, *entry);
  RETURN_IF_ERROR(CheckShardIsActive(*entry));
  return CheckOwnsNativeSlices(status, shard);
}

absl::Status WaitForShardAction(OperatorClient& client, ShardAction action, ShardId shard,
                                Duration timeout,
                                const std::function<void(const std::string&)>& report_progress) {
  absl::Status previous;
  return os::RetryWhileUnavailable(timeout, kProgressInterval, [&] {
    const absl::Status status = CheckShardAction(client.GetStatus(), action, shard);
    if (report_progress && absl::IsUnavailable(status) && status != previous) {
      report_progress(std::string{status.message()});
    }
    return previous = status;
  });
}

}  // namespace shardnat::operations
