#include "store/queries.h"

#include <algorithm>

namespace shardnat::store {

Membership GetMembership(const ClusterState& state, ShardId shard) {
  const ShardIntent* intent = state.intents.Find(shard);
  return intent == nullptr ? Membership::kRemoved : intent->membership;
}

Duration GetLostTimeout(const ClusterState& state) {
  Duration timeout{};
  for (const auto& [id, registration] : state.registrations) {
    timeout = std::max(timeout, registration.lost_timeout);
  }
  return timeout;
}

bool IsEvacuating(const ClusterState& state, ShardId shard) {
  const ShardIntent* intent = state.intents.Find(shard);
  const ShardRegistration* registration = state.registrations.Find(shard);
  return intent != nullptr && registration != nullptr &&
         intent->evacuated_incarnation == registration->incarnation;
}

std::vector<ShardId> ListOtherAvailableShards(const ClusterState& state, ShardId shard,
                                              bool includes_draining) {
  std::vector<ShardId> shards;
  for (const auto& [id, intent] : state.intents) {
    const bool is_member = intent.membership == Membership::kActive ||
                           (includes_draining && intent.membership == Membership::kDraining);
    if (is_member && id != shard && !IsEvacuating(state, id)) shards.push_back(id);
  }
  return shards;
}

std::vector<SliceRecord> GetNativeSlices(const ClusterState& state, ShardId shard) {
  std::vector<SliceRecord> slices;
  for (const auto& [id, record] : state.slices) {
    if (record.native_shard == shard && !record.removed && !record.IsGroup())
      slices.push_back(record);
  }
  return slices;
}

bool HoldsBuckets(const ClusterState& state, SliceId slice) {
  const placement::SliceEntry* entry = state.map ? state.map->FindSlice(slice) : nullptr;
  return entry != nullptr && (entry->weight > 0 || state.map->IsPreviousHolder(slice));
}

bool IsUnstartedGroup(const ClusterState& state, const SliceRecord& slice) {
  return slice.IsGroup() && !slice.buddy && state.map && state.map->FindSlice(slice.id) == nullptr;
}

bool MayHaveLostFlows(const ClusterState& state, const SliceRecord& slice) {
  if (slice.reset_count == 0 && !slice.inherits_lost_flows) return false;
  const ShardIntent* intent = state.intents.Find(slice.native_shard);
  if (intent == nullptr) return true;
  const auto reopened = intent->reopened_epochs.find(slice.id);
  return reopened == intent->reopened_epochs.end() || reopened->second < slice.initial_epoch;
}

bool HoldsReplicas(const ClusterState& state, ShardId shard) {
  return std::any_of(state.slices.begin(), state.slices.end(), [&](const auto& entry) {
    const SliceRecord& record = entry.second;
    return !record.removed &&
           (record.owner.shard == shard || (record.buddy && record.buddy->shard == shard));
  });
}

bool IsPrefixInUse(const ClusterState& state, ShardId shard) {
  return std::ranges::any_of(GetNativeSlices(state, shard), [&](const SliceRecord& slice) {
    return HoldsBuckets(state, slice.id);
  });
}

bool IsDrained(const ClusterState& state, ShardId shard) {
  return GetMembership(state, shard) == Membership::kDraining && !IsPrefixInUse(state, shard) &&
         !HoldsReplicas(state, shard);
}

}  // namespace shardnat::store
