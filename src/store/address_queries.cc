#include "store/address_queries.h"

#include <algorithm>
#include <array>
#include <map>

#include "base/status.h"

namespace shardnat::store {

std::string_view GetName(AddressState state) {
  constexpr std::array kNames = {"adding", "free", "active", "draining", "drained", "releasing"};
  return kNames.at(ToNumber(state));
}

std::span<const AddressBlock> GetAddressBlocks(const ClusterState& state) {
  const AddressPool* pool = state.address_pools.Find({});
  if (pool == nullptr) return {};
  return pool->blocks;
}

Revision GetAddressPoolRevision(const ClusterState& state) {
  const AddressPool* pool = state.address_pools.Find({});
  return pool == nullptr ? 0 : pool->revision;
}

std::vector<Ipv4Prefix> ListPrefixes(const ClusterState& state, const SliceRecord& slice) {
  std::vector<Ipv4Prefix> prefixes = {slice.prefix};
  if (!slice.IsGroup()) return prefixes;
  for (const auto& [prefix, group] : GetAddressBlocks(state)) {
    if (group == slice.id && prefix != slice.prefix) prefixes.push_back(prefix);
  }
  return prefixes;
}

SliceKind InferGroupKind(const ClusterState& state, const SliceRecord& group) {
  const placement::SliceEntry* entry = state.map ? state.map->FindSlice(group.id) : nullptr;
  if (entry == nullptr || entry->weight == 0) return SliceKind::kDedicatedGroup;
  for (const auto& [prefix, id] : GetAddressBlocks(state)) {
    if (id != group.id) continue;
    for (auto address = state.addresses.FindLowerBound(ToAddressId(prefix.base));
         address != state.addresses.end() && prefix.Contains(ToAddress(address->first));
         ++address) {
      if (!address->second.allocations.empty()) return SliceKind::kDedicatedGroup;
    }
  }
  return SliceKind::kSharedGroup;
}

const SliceRecord* FindSliceOfAddress(const ClusterState& state, Ipv4Address address) {
  const std::span<const AddressBlock> blocks = GetAddressBlocks(state);
  const auto next =
      std::ranges::upper_bound(blocks, Ipv4Prefix{address}, {}, &AddressBlock::prefix);
  if (next != blocks.begin() && std::prev(next)->prefix.Contains(address)) {
    return state.slices.Find(std::prev(next)->group);
  }
  for (const auto& [id, slice] : state.slices) {
    if (!slice.removed && slice.prefix.Contains(address)) return &slice;
  }
  return nullptr;
}

absl::StatusOr<const SliceRecord*> FindAddress(const ClusterState& state, Ipv4Address address) {
  if (const SliceRecord* slice = FindSliceOfAddress(state, address)) return slice;
  return MakeError(absl::StatusCode::kNotFound,
                   "{} is not a public address of the cluster; see `shardnat address list`",
                   ToString(address));
}

bool IsInMap(const ClusterState& state, SliceId slice, Ipv4Address address) {
  const placement::SliceEntry* entry = state.map ? state.map->FindSlice(slice) : nullptr;
  return entry != nullptr && entry->Contains(address);
}

AddressRecord GetAddressRecord(const ClusterState& state, Ipv4Address address) {
  const AddressRecord* record = state.addresses.Find(ToAddressId(address));
  return record != nullptr ? *record : AddressRecord{.id = ToAddressId(address)};
}

AddressState GetAddressState(const ClusterState& state, const SliceRecord& slice,
                             const AddressRecord& record) {
  if (!IsInMap(state, slice.id, ToAddress(record.id))) return AddressState::kAdding;
  const bool is_dedicated = slice.kind == SliceKind::kDedicatedGroup;
  if (is_dedicated && record.GetTenant() && !record.IsAllocated()) return AddressState::kReleasing;
  if (record.is_drained) {
    return record.is_emptying ? AddressState::kDraining : AddressState::kDrained;
  }
  return is_dedicated && !record.IsAllocated() ? AddressState::kFree : AddressState::kActive;
}

void VisitAddresses(const ClusterState& state,
                    absl::FunctionRef<void(Ipv4Address, const SliceRecord&)> visit) {
  std::map<Ipv4Prefix, const SliceRecord*> slices;
  for (const auto& [id, slice] : state.slices) {
    if (!slice.removed) slices[slice.prefix] = &slice;
  }
  for (const auto& [prefix, group] : GetAddressBlocks(state)) {
    if (const SliceRecord* slice = state.slices.Find(group)) slices[prefix] = slice;
  }
  for (const auto& [prefix, slice] : slices) {
    for (uint32_t offset = 0; offset < prefix.GetAddressCount(); ++offset) {
      visit({prefix.base.value + offset}, *slice);
    }
  }
}

}  // namespace shardnat::store
