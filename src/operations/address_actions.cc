#include "operations/address_actions.h"

#include <algorithm>
#include <thread>

#include "base/status.h"
#include "operations/address_list.h"
#include "operations/shard_actions.h"
#include "os/clock.h"
#include "os/polling.h"
#include "packet/special_address.h"
#include "store/address_actions.h"
#include "store/address_queries.h"
#include "store/keys.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

using nlohmann::json;
using store::ClusterState;

constexpr Duration kCommitPollInterval = 10ms;
constexpr Duration kEmptyPollInterval = 200ms;
constexpr Duration kAnnouncementTimeout = 60s;
constexpr Duration kGroupPollInterval = 25ms;
constexpr Duration kFirstOwnerTimeout = 2s;  // A healthy owner needs a few milliseconds.
// Nodes pass their routes to the kernel a few times a second.
constexpr Duration kRouteExportDelay = 250ms;

store::Transaction PlanNoChange(const ClusterState& /*state*/) { return {}; }

uint64_t ReadUnixMicroseconds() {
  return std::chrono::system_clock::now().time_since_epoch() / 1us;
}

absl::StatusOr<store::ClusterStatePointer> ApplyAddressChange(
    OperatorClient& client, std::optional<TenantId> tenant, const etcd::Client::Planner& planner) {
  if (!client.GetStore().IsWatching()) {
    std::vector<std::string> keys = {std::string(store::kAddressKeyPrefix)};
    if (tenant) keys.push_back(store::GetTenantKey(*tenant));
    return client.ApplyCheckedChange(planner, keys);
  }
  // A listing of thousands of addresses would delay etcd's writes, on which takeovers depend.
  const auto read_watch = [&](const ClusterState& listed) {
    return client.GetStore().WaitForWatch(listed.revision, kAddressCommitTimeout);
  };
  const auto plan = [&](const ClusterState& listed) -> absl::StatusOr<store::Transaction> {
    ASSIGN_OR_RETURN(const store::ClusterStatePointer watched, read_watch(listed));
    if (watched->repairs.empty()) return planner(*watched);
    return absl::UnavailableError("etcd has lost data that the shards have yet to write back");
  };
  ASSIGN_OR_RETURN(const store::ClusterStatePointer listed, client.ApplyCheckedChange(plan));
  return read_watch(*listed);
}

absl::StatusOr<store::AddressRecord> ReadAddressRecord(OperatorClient& client, Ipv4Address address,
                                                       store::ClusterStatePointer& state) {
  ASSIGN_OR_RETURN(state, client.GetStore().ApplyChange(PlanNoChange, kAddressCommitTimeout,
                                                        {store::GetAddressKey(address)}));
  RETURN_IF_ERROR(store::FindAddress(*state, address).status());
  return GetAddressRecord(*state, address);
}

// Both replicas of each group must announce its blocks, or a failover would leave them no route.
absl::Status CheckAnnouncements(const ClusterStatus& status,
                                std::span<const store::AddressBlock> blocks) {
  for (const store::AddressBlock& block : blocks) {
    const auto has_block = [&](const json& replica) {
      return replica.at("id") == block.group &&
             std::ranges::count(replica.at("prefixes"), json(ToString(block.prefix))) > 0;
    };
    const auto slice = std::ranges::find(status.slices, block.group, &SliceStatus::id);
    const auto is_announced_by = [&](ShardId shard) {
      return std::ranges::any_of(
          status.FindShard(shard)->node.GetField<std::vector<json>>("slices"), has_block);
    };
    if (slice == status.slices.end() || !slice->buddy || !is_announced_by(slice->owner) ||
        !is_announced_by(*slice->buddy)) {
      return MakeError(absl::StatusCode::kUnavailable, "two shards have yet to announce {}",
                       ToString(block.prefix));
    }
  }
  return absl::OkStatus();
}

absl::Status WaitForRoutes(OperatorClient& client, std::span<const store::AddressBlock> blocks) {
  RETURN_IF_ERROR(WaitForUsableSlices(client, [&](const SliceStatus& slice) {
    return std::ranges::count(blocks, slice.id, &store::AddressBlock::group) > 0;
  }));
  ClusterStatus status;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kAnnouncementTimeout, kCommitPollInterval, [&] {
    return CheckAnnouncements(status = client.GetStatus(), blocks);
  }));
  std::this_thread::sleep_for(kRouteExportDelay);
  WaitForRoutePropagation(status);
  return absl::OkStatus();
}

// The shards that can start a group. A shard without etcd would not learn of it.
std::vector<ShardId> ListOwnerCandidates(const ClusterStatus& status) {
  std::vector<ShardId> shards;
  for (const ShardStatus& shard : status.shards) {
    if (shard.state == ShardState::kActive && !shard.is_evacuating &&
        shard.node.GetField("etcd_reachable", true)) {
      shards.push_back(shard.id);
    }
  }
  return shards;
}

// A map with the group is lost only with a restore of etcd and the tables of every shard, after
// which every slice is closed until its lost flows have ended.
bool MayHaveBeenInMap(const store::SliceRecord& group, const ClusterStatus& status,
                      const store::SeenSlices& seen_slices) {
  const auto is_open = [](const SliceStatus& slice) {
    return slice.is_in_map && slice.is_protected && slice.closed_seconds == 0;
  };
  return seen_slices.contains({group.prefix, group.id}) ||
         std::ranges::none_of(status.slices, is_open);
}

// Waits until each group of `blocks` has a buddy, and replaces an owner that does not recruit one.
absl::Status StartGroups(OperatorClient& client, std::span<const store::AddressBlock> blocks,
                         const store::SeenSlices& seen_slices) {
  Duration owner_timeout = kFirstOwnerTimeout;
  Time deadline = os::ReadClock() + owner_timeout;
  const auto list_groups = [&](const ClusterState& state) {
    std::map<SliceId, store::SliceRecord> groups;
    for (const store::AddressBlock& block : blocks) {
      const store::SliceRecord* group = state.slices.Find(block.group);
      if (group != nullptr && state.map && state.map->FindSlice(group->id) == nullptr) {
        groups[group->id] = *group;
      }
    }
    return groups;
  };
  store::ClusterStatePointer state;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kAnnouncementTimeout, kGroupPollInterval, [&] {
    ASSIGN_OR_RETURN(state, client.ReadState(kStatusTimeout));
    auto groups = list_groups(*state);
    std::erase_if(groups, [](const auto& entry) { return entry.second.buddy.has_value(); });
    if (groups.empty()) return absl::OkStatus();
    if (os::ReadClock() >= deadline) {
      const ClusterStatus status = client.GetStatus();
      const std::vector<ShardId> shards = ListOwnerCandidates(status);
      for (size_t index = 0; index < groups.size() && !shards.empty(); ++index) {
        const store::SliceRecord& group = std::next(groups.begin(), index)->second;
        const auto next = std::ranges::upper_bound(shards, group.owner.shard);
        const ShardId owner = next == shards.end() ? shards.front() : *next;
        const auto plan = [&](const ClusterState& current) {
          return PlanGroupReassignment(current, group, owner,
                                       MayHaveBeenInMap(group, status, seen_slices));
        };
        RETURN_IF_ERROR(client.GetStore().ApplyChange(plan).status());
      }
      owner_timeout *= 2;
      deadline = os::ReadClock() + owner_timeout;
    }
    return MakeError(absl::StatusCode::kUnavailable, "slice {} has no buddy",
                     ToString(groups.begin()->second.prefix));
  }));
  // An owner that has restarted has reset its group, although that had no flow to lose.
  for (const auto& [id, group] : list_groups(*state)) {
    if (group.inherits_lost_flows || !MayHaveLostFlows(*state, group) ||
        MayHaveBeenInMap(group, client.GetStatus(), seen_slices)) {
      continue;
    }
    const auto plan = [id = id, epoch = group.initial_epoch](const ClusterState& current) {
      return PlanSliceReopening(current, id, epoch);
    };
    RETURN_IF_ERROR(client.ApplyCheckedChange(plan).status());
  }
  return absl::OkStatus();
}

// The slices that have yet to commit a change.
class PendingSlices {
 public:
  explicit PendingSlices(const AddressChange& change) {
    const ClusterState& state = *change.state;
    const store::SliceRecord* shared_slice = nullptr;
    if (change.tenant) {
      const store::TenantRecord* record = state.tenants.Find(*change.tenant);
      request_ = {{"tenant", *change.tenant}};
      generation_ = record == nullptr ? 0 : record->addresses.generation;
    } else {
      const Ipv4Address address = change.addresses.front();
      shared_slice = FindSliceOfAddress(state, address);
      if (shared_slice->kind == store::SliceKind::kDedicatedGroup) return;
      request_ = {{"address", ToString(address)}};
      generation_field_ = "drain_generation";
      generation_ = GetAddressRecord(state, address).generation;
    }
    // A slice that is created later starts with the change.
    for (const auto& [id, slice] : state.slices) {
      if (slice.removed || IsUnstartedGroup(state, slice)) continue;
      if (change.tenant || &slice == shared_slice) prefixes_[id] = slice.prefix;
    }
  }

  bool IsEmpty() const { return prefixes_.empty(); }
  std::vector<std::string> ListPrefixes() const {
    std::vector<std::string> prefixes;
    prefixes.reserve(prefixes_.size());
    for (const auto& [id, prefix] : prefixes_) prefixes.push_back(ToString(prefix));
    return prefixes;
  }

  // A commit lasts, so the answer of a deposed owner counts too.
  void QueryOwners(OperatorClient& client, const ClusterState& state) {
    std::set<std::string> owners;
    std::erase_if(prefixes_, [&](const auto& entry) {
      const store::SliceRecord* slice = state.slices.Find(entry.first);
      if (slice != nullptr && !slice->removed) owners.insert(ToString(slice->owner.shard));
      return slice != nullptr && slice->removed;
    });
    for (const auto& [name, reply] :
         client.CallNodes(std::vector(owners.begin(), owners.end()),
                          {"/v1/addresses", request_, kStatusTimeout})) {
      if (!reply.ok()) continue;
      for (const json& slice : reply->at("slices")) {
        if (slice.at("committed") == true && slice.at(generation_field_) >= generation_) {
          prefixes_.erase(slice.at("id").get<SliceId>());
        }
      }
    }
  }

 private:
  json request_;
  const char* generation_field_ = "tenant_generation";
  uint64_t generation_ = 0;
  std::map<SliceId, Ipv4Prefix> prefixes_;
};

}  // namespace

absl::StatusOr<store::ClusterStatePointer> ReadAddressState(OperatorClient& client) {
  return ApplyAddressChange(client, std::nullopt, PlanNoChange);
}

absl::Status AddAddresses(OperatorClient& client, Ipv4Prefix prefix, store::SliceKind kind) {
  if (packet::IsSpecialPurposeAddress(prefix.base)) {
    return MakeInvalidArgument("{} is a special-purpose range that cannot be routed",
                               ToString(prefix));
  }
  const store::SeenSlices seen_slices = ListSlicesSeenByHosts(client);
  const std::vector<ShardId> shards = ListOwnerCandidates(client.GetStatus());
  ASSIGN_OR_RETURN(const auto state, client.ApplyCheckedChange([&](const ClusterState& current) {
    return PlanAddressAddition(current, prefix, kind, shards, seen_slices);
  }));
  std::vector<store::AddressBlock> new_blocks;
  for (const store::AddressBlock& block : GetAddressBlocks(*state)) {
    if (block.prefix.Overlaps(prefix) && !IsInMap(*state, block.group, block.prefix.base)) {
      new_blocks.push_back(block);
    }
  }
  if (new_blocks.empty()) return absl::OkStatus();
  RETURN_IF_ERROR(StartGroups(client, new_blocks, seen_slices));
  RETURN_IF_ERROR(WaitForRoutes(client, new_blocks));
  const auto plan = [&](const ClusterState& current) {
    return PlanAddressActivation(current, prefix);
  };
  return client.ApplyCheckedChange(plan).status();
}

absl::StatusOr<AddressChange> AllocateAddresses(OperatorClient& client, TenantId tenant,
                                                size_t count) {
  // An attempt can apply without an answer, so all have the total count of the first.
  std::optional<std::vector<Ipv4Address>> old_addresses;
  const auto plan = [&](const ClusterState& state) {
    if (!old_addresses) old_addresses = ListAllocatedAddresses(state, tenant);
    return PlanAllocation(state, tenant, old_addresses->size() + count, ReadUnixMicroseconds());
  };
  AddressChange change{.tenant = tenant};
  ASSIGN_OR_RETURN(change.state, ApplyAddressChange(client, tenant, plan));
  std::ranges::set_difference(ListAllocatedAddresses(*change.state, tenant), old_addresses.value(),
                              std::back_inserter(change.addresses));
  return change;
}

absl::StatusOr<AddressChange> EnsureAddressCount(OperatorClient& client, TenantId tenant,
                                                 size_t total_count) {
  ASSIGN_OR_RETURN(const auto state,
                   ApplyAddressChange(client, tenant, [&](const ClusterState& current) {
                     return PlanAllocation(current, tenant, total_count, ReadUnixMicroseconds());
                   }));
  return AddressChange{state, tenant, ListAllocatedAddresses(*state, tenant)};
}

absl::StatusOr<AddressChange> AssignAddress(OperatorClient& client, TenantId tenant,
                                            Ipv4Address address) {
  ASSIGN_OR_RETURN(const auto state,
                   ApplyAddressChange(client, tenant, [&](const ClusterState& current) {
                     return PlanAddressAssignment(current, tenant, address, ReadUnixMicroseconds());
                   }));
  return AddressChange{state, tenant, {address}};
}

absl::StatusOr<AddressChange> ReleaseAddress(OperatorClient& client, Ipv4Address address,
                                             std::optional<TenantId> expected_tenant) {
  store::ClusterStatePointer state;
  ASSIGN_OR_RETURN(const store::AddressRecord record, ReadAddressRecord(client, address, state));
  if (FindSliceOfAddress(*state, address)->kind != store::SliceKind::kDedicatedGroup) {
    return MakeFailedPrecondition(
        "{0} is shared, so no tenant can release it; to stop using it, run `shardnat address drain "
        "{0}`",
        ToString(address));
  }
  const std::optional<TenantId> tenant = expected_tenant ? expected_tenant : record.GetTenant();
  const auto is_of_other_tenant = [&](const store::Allocation& entry) {
    return entry.tenant != tenant;
  };
  // The command may repeat an earlier tenant's release.
  if (!expected_tenant && record.IsAllocated() &&
      std::ranges::any_of(record.allocations, is_of_other_tenant)) {
    return MakeFailedPrecondition(
        "{0} has had another tenant before tenant {1}; to take it from tenant {1}, pass --tenant "
        "{1}",
        ToString(address), ToNumber(*tenant));
  }
  if (!tenant) return AddressChange{state, tenant, {address}};
  ASSIGN_OR_RETURN(state, ApplyAddressChange(client, tenant, [&](const ClusterState& current) {
                     return PlanAddressRelease(current, *tenant, address, ReadUnixMicroseconds());
                   }));
  return AddressChange{state, tenant, {address}};
}

absl::StatusOr<AddressChange> DrainAddress(OperatorClient& client, Ipv4Address address,
                                           bool is_drained) {
  store::ClusterStatePointer state;
  ASSIGN_OR_RETURN(const store::AddressRecord record, ReadAddressRecord(client, address, state));
  const std::optional<TenantId> tenant = record.GetTenant();
  const auto plan = [&](const ClusterState& current) -> absl::StatusOr<store::Transaction> {
    const std::optional<TenantId> current_tenant = GetAddressRecord(current, address).GetTenant();
    if (current_tenant && current_tenant != tenant) {
      return MakeError(absl::StatusCode::kAborted, "{} has just been allocated", ToString(address));
    }
    return PlanAddressDrain(current, address, is_drained, ReadUnixMicroseconds());
  };
  ASSIGN_OR_RETURN(state, ApplyAddressChange(client, tenant, plan));
  return AddressChange{state, tenant, {address}};
}

absl::StatusOr<AddressChange> ChangeAssignments(
    OperatorClient& client, std::span<const std::pair<TenantId, Ipv4Address>> assignments,
    bool is_assigned) {
  constexpr size_t kTenantsPerAddressChange = 50;  // Each takes two writes.
  AddressChange change{.tenant = assignments.back().first,
                       .addresses = {assignments.back().second}};
  const auto plan_change = is_assigned ? store::PlanAddressAssignment : store::PlanAddressRelease;
  while (!assignments.empty()) {
    const auto batch = assignments.first(std::min(assignments.size(), kTenantsPerAddressChange));
    std::vector<std::string> keys = {std::string(store::kAddressKeyPrefix)};
    for (const auto& [tenant, address] : batch) keys.push_back(store::GetTenantKey(tenant));
    const auto plan = [&](const ClusterState& state) -> absl::StatusOr<store::Transaction> {
      store::Transaction all;
      for (const auto& [tenant, address] : batch) {
        ASSIGN_OR_RETURN(store::Transaction part,
                         plan_change(state, tenant, address, ReadUnixMicroseconds()));
        std::ranges::move(part.conditions, std::back_inserter(all.conditions));
        std::ranges::move(part.writes, std::back_inserter(all.writes));
      }
      return all;
    };
    ASSIGN_OR_RETURN(change.state, client.ApplyCheckedChange(plan, keys));
    assignments = assignments.subspan(batch.size());
  }
  return change;
}

std::vector<std::string> WaitForCommits(OperatorClient& client, const AddressChange& change,
                                        Duration timeout) {
  PendingSlices pending(change);
  store::ClusterStatePointer state = change.state;
  client.LearnAddresses(*state);
  os::RetryWhileUnavailable(timeout, kCommitPollInterval, [&] {
    pending.QueryOwners(client, *state);
    if (pending.IsEmpty()) return absl::OkStatus();
    state = client.GetStore().ReadState(kStatusTimeout).value_or(state);  // For new owners.
    return absl::UnavailableError("a slice has not committed the change");
  }).IgnoreError();
  return pending.ListPrefixes();
}

absl::Status WaitUntilEmpty(OperatorClient& client, Ipv4Address address, Duration timeout,
                            const std::function<void(const std::string&)>& report_progress) {
  const auto check_address = [&]() -> absl::Status {
    store::ClusterStatePointer state;
    ASSIGN_OR_RETURN(const store::AddressRecord record, ReadAddressRecord(client, address, state));
    if (!record.is_emptying) return absl::OkStatus();
    const std::optional<uint64_t> count =
        SessionCounts(client).FindCount(*FindSliceOfAddress(*state, address), address);
    if (!count) return absl::UnavailableError("its slice's owner does not answer");
    if (*count > 0) return MakeError(absl::StatusCode::kUnavailable, "{} sessions remain", *count);
    return absl::UnavailableError("its slice has yet to confirm that no flow uses it");
  };
  absl::Status previous;
  return os::RetryWhileUnavailable(timeout, kEmptyPollInterval, [&] {
    const absl::Status status = check_address();
    if (absl::IsUnavailable(status) && status != previous) {
      report_progress(std::string{status.message()});
    }
    return previous = status;
  });
}

}  // namespace shardnat::operations
