// The commands of Administrator that change addresses.

#include "base/status.h"
#include "replication/buddy_order.h"
#include "sim/administrator.h"
#include "store/address_actions.h"
#include "store/address_queries.h"

namespace shardnat::sim {
namespace {

constexpr Duration kAnnouncementPollInterval = 10ms;

}  // namespace

absl::Status Administrator::AddAddresses(Ipv4Prefix prefix, store::SliceKind kind,
                                         size_t shard_limit) {
  const store::ClusterState& state = *store_.state();
  std::vector<ShardId> shards;
  for (const auto& [id, intent] : state.intents) {
    if (replication::GetEligibility(state, id) == replication::Eligibility::kFull &&
        cluster_.IsResponsive(Node::Shard(id)) && shards.size() < shard_limit) {
      shards.push_back(id);
    }
  }
  RETURN_IF_ERROR(
      ExecutePlan("add", ToString(prefix), PlanAddressAddition(state, prefix, kind, shards)));
  ++pending_addition_count_;
  ActivateWhenAnnounced(prefix);
  return absl::OkStatus();
}

bool Administrator::IsAnnounced(const store::AddressBlock& block) const {
  if (!cluster_.IsProtected(block.group)) return false;
  const store::SliceRecord& group = *store_.state()->slices.Find(block.group);
  return std::ranges::all_of(std::array{group.owner, group.buddy.value()}, [&](auto replica) {
    const slice::Slice* slice = cluster_.FindSlice(Node::Shard(replica.shard), group.id);
    return slice != nullptr && (block.prefix == group.prefix ||
                                std::ranges::count(slice->GetAddedPrefixes(), block.prefix) > 0);
  });
}

void Administrator::ActivateWhenAnnounced(Ipv4Prefix prefix) {
  for (const store::AddressBlock& block : GetAddressBlocks(*store_.state())) {
    if (!block.prefix.Overlaps(prefix) || IsAnnounced(block)) continue;
    return world_.ScheduleAfter(kAnnouncementPollInterval,
                                [this, prefix] { ActivateWhenAnnounced(prefix); });
  }
  // The routers get the announcements meanwhile.
  world_.ScheduleAfter(kAnnouncementPollInterval, [this, prefix] {
    ExecutePlan("activate", ToString(prefix), PlanAddressActivation(*store_.state(), prefix))
        .IgnoreError();
    --pending_addition_count_;
  });
}

absl::StatusOr<Ipv4Address> Administrator::AllocateAddress(TenantId tenant) {
  const std::vector<Ipv4Address> old_addresses = ListAllocatedAddresses(*store_.state(), tenant);
  RETURN_IF_ERROR(ExecutePlan(
      "allocate an address to tenant", std::to_string(ToNumber(tenant)),
      PlanAllocation(*store_.state(), tenant, old_addresses.size() + 1, ReadWallClockUs())));
  std::vector<Ipv4Address> addresses;
  std::ranges::set_difference(ListAllocatedAddresses(*store_.state(), tenant), old_addresses,
                              std::back_inserter(addresses));
  return addresses.at(0);
}

absl::Status Administrator::ReleaseAddress(Ipv4Address address) {
  const store::ClusterState& state = *store_.state();
  const TenantId tenant = GetAddressRecord(state, address).GetTenant().value_or(TenantId{});
  return ExecutePlan("release", ToString(address),
                     PlanAddressRelease(state, tenant, address, ReadWallClockUs()));
}

absl::Status Administrator::DrainAddress(Ipv4Address address, bool is_drained) {
  return ExecutePlan(is_drained ? "drain" : "undrain", ToString(address),
                     PlanAddressDrain(*store_.state(), address, is_drained, ReadWallClockUs()));
}

}  // namespace shardnat::sim
