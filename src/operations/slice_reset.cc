#include "operations/slice_reset.h"

#include <algorithm>

#include "base/status.h"
#include "store/actions.h"
#include "store/address_queries.h"
#include "store/queries.h"

namespace shardnat::operations {
namespace {

using store::ClusterState;

// The native shard if it can serve, and otherwise the one with the fewest slices.
absl::StatusOr<ShardId> ChooseOwner(const ClusterStatus& status, const SliceStatus& slice) {
  const ShardStatus* best = nullptr;
  for (const ShardStatus& shard : status.shards) {
    if (shard.state != ShardState::kActive || shard.is_evacuating) continue;
    if (shard.id == slice.native_shard) return shard.id;
    if (best == nullptr || shard.owned_slice_count < best->owned_slice_count) best = &shard;
  }
  if (best == nullptr) return MakeFailedPrecondition("no active shard can take the slice");
  return best->id;
}

absl::Status CheckReplicaIsGone(const ClusterStatus& status, store::ReplicaId replica) {
  const ShardStatus* shard = status.FindShard(replica.shard);
  if (shard != nullptr && shard->node.is_unauthenticated) {
    return MakeFailedPrecondition("{} is running and may have the slice's sessions: {}",
                                  shard->node.name, shard->node.error);
  }
  if (shard == nullptr || !shard->node.IsReachable() ||
      shard->node.report.value("incarnation", replica.incarnation) != replica.incarnation) {
    return absl::OkStatus();
  }
  return MakeFailedPrecondition(
      "{} is running and has the slice's sessions, which a reset would lose", shard->node.name);
}

// The snapshot of a buddy that `record` marks as partial may have ended, and it then takes over.
bool ReportsWholeTable(const ClusterStatus& status, const store::SliceRecord& record) {
  const ShardStatus* shard = status.FindShard(record.buddy->shard);
  if (shard == nullptr) return false;
  return shard->node.is_unauthenticated ||
         std::ranges::any_of(shard->node.GetField<std::vector<nlohmann::json>>("slices"),
                             [&](const nlohmann::json& slice) {
                               return slice.at("id") == record.id && slice.at("role") == "buddy";
                             });
}

absl::Status MakeUnknownSliceError(Ipv4Prefix prefix) {
  return MakeInvalidArgument("no slice has the prefix {}; see `shardnat status --slices`",
                             ToString(prefix));
}

}  // namespace

absl::StatusOr<ShardId> ResetSlice(OperatorClient& client, Ipv4Prefix prefix) {
  ASSIGN_OR_RETURN(const store::ClusterStatePointer checked, client.GetStore().ReadState());
  const ClusterStatus status = client.GetStatus();
  const auto slice =
      std::find_if(status.slices.begin(), status.slices.end(),
                   [&](const SliceStatus& entry) { return entry.prefixes.contains(prefix); });
  const store::SliceRecord* record =
      slice == status.slices.end() ? nullptr : checked->slices.Find(slice->id);
  if (record == nullptr) return MakeUnknownSliceError(prefix);
  RETURN_IF_ERROR(CheckReplicaIsGone(status, record->owner));
  if (record->HasWholeBuddy() || (record->buddy && ReportsWholeTable(status, *record))) {
    RETURN_IF_ERROR(CheckReplicaIsGone(status, *record->buddy));
  }
  ASSIGN_OR_RETURN(const ShardId owner, ChooseOwner(status, *slice));

  // Resets only the record that was checked, so that a retry cannot reset the slice twice.
  const auto plan = [&](const ClusterState& state) -> absl::StatusOr<store::Transaction> {
    const store::SliceRecord* current = state.slices.Find(record->id);
    if (current != nullptr && *current == *record) return PlanSliceReset(state, record->id, owner);
    if (current != nullptr && current->initial_epoch > record->initial_epoch)
      return store::Transaction();
    return absl::AbortedError("the slice's record has just changed, so a replica is alive");
  };
  RETURN_IF_ERROR(client.ApplyCheckedChange(plan).status());
  return owner;
}

absl::Status ReopenSlices(OperatorClient& client, std::optional<Ipv4Prefix> prefix) {
  ASSIGN_OR_RETURN(const store::ClusterStatePointer checked, client.ReadCheckedState());
  bool has_match = false;
  for (const auto& entry : checked->slices) {
    const store::SliceRecord& record = entry.second;
    if (record.removed ||
        (prefix && std::ranges::count(ListPrefixes(*checked, record), *prefix) == 0)) {
      continue;
    }
    has_match = true;
    if (!store::MayHaveLostFlows(*checked, record)) continue;
    // Names the reset that was checked, so that a retry cannot reopen the slice after another one.
    const auto plan = [&](const ClusterState& state) {
      return PlanSliceReopening(state, record.id, record.initial_epoch);
    };
    RETURN_IF_ERROR(client.GetStore().ApplyChange(plan).status());
  }
  return prefix && !has_match ? MakeUnknownSliceError(*prefix) : absl::OkStatus();
}

}  // namespace shardnat::operations
