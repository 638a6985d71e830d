#include "sim/administrator.h"

#include "base/check.h"
#include "store/actions.h"
#include "store/queries.h"

namespace shardnat::sim {
namespace {

constexpr Duration kProtectionPollInterval = 10ms;

}  // namespace

Node Administrator::AddShards(int count) {
  std::vector<ShardId> shards;
  for (int index = 0; index < count; ++index) {
    const Node shard = Node::Shard(cluster_.GetShardCount());
    cluster_.StartNode(shard);
    const auto plan = store::PlanSliceCreation(*store_.state(), shard.ToShardId(),
                                               cluster_.options().slices_per_shard);
    SHARDNAT_CHECK(ExecutePlan("create the slices of", shard, plan).ok());
    shards.push_back(shard.ToShardId());
  }
  ++pending_addition_count_;
  PlaceWhenProtected(shards);
  return Node::Shard(shards.front());
}

void Administrator::PlaceWhenProtected(const std::vector<ShardId>& shards) {
  for (const ShardId shard : shards) {
    for (const store::SliceRecord& slice : store::GetNativeSlices(*store_.state(), shard)) {
      if (cluster_.IsProtected(slice.id)) continue;
      return world_.ScheduleAfter(kProtectionPollInterval,
                                  [this, shards] { PlaceWhenProtected(shards); });
    }
  }
  const auto plan = store::PlanPlacement(*store_.state(), shards, world_.random(),
                                         cluster_.options().bucket_count);
  ExecutePlan("move buckets to", Node::Shard(shards.front()), plan).IgnoreError();
  --pending_addition_count_;
}

absl::Status Administrator::DrainShard(Node shard) {
  return ExecutePlan("drain", shard, store::PlanDrain(*store_.state(), shard.ToShardId()));
}

absl::Status Administrator::UndrainShard(Node shard) {
  return ExecutePlan("undrain", shard, store::PlanUndrain(*store_.state(), shard.ToShardId()));
}

absl::Status Administrator::EvacuateShard(Node shard) {
  return ExecutePlan("evacuate", shard, store::PlanEvacuation(*store_.state(), shard.ToShardId()));
}

absl::Status Administrator::RemoveShard(Node shard) {
  return ExecutePlan("remove", shard, store::PlanRemoval(*store_.state(), shard.ToShardId()));
}

absl::Status Administrator::ResetSlice(SliceId slice, Node new_owner) {
  return ExecutePlan("reset a slice on", new_owner,
                     store::PlanSliceReset(*store_.state(), slice, new_owner.ToShardId()));
}

absl::Status Administrator::ReopenSlice(SliceId slice) {
  const store::SliceRecord& record = *store_.state()->slices.Find(slice);
  return ExecutePlan("reopen a slice of", Node::Shard(record.native_shard),
                     store::PlanSliceReopening(*store_.state(), slice, record.initial_epoch));
}

void Administrator::SetTenantSettings(TenantId tenant, const store::TenantSettings& settings) {
  world_.WriteTrace(TraceLevel::kEvents, "operator: set tenant {}, cap {}", ToNumber(tenant),
                    settings.session_cap ? std::to_string(*settings.session_cap) : "default");
  store_.ExecuteTransaction(store::PlanTenantSettings(*store_.state(), tenant, settings));
}

absl::Status Administrator::ExecutePlan(std::string_view command, const std::string& subject,
                                        const absl::StatusOr<store::Transaction>& plan) {
  world_.WriteTrace(TraceLevel::kEvents, "operator: {} {}: {}", command, subject,
                    plan.status().ToString());
  if (plan.ok()) {
    SHARDNAT_CHECK(store_.ExecuteTransaction(*plan).outcome == store::Outcome::kApplied);
  }
  return plan.status();
}

}  // namespace shardnat::sim
