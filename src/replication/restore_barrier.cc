#include "replication/restore_barrier.h"

#include <algorithm>

#include "store/queries.h"

namespace shardnat::replication {
namespace {

bool HaveEnoughShardsStarted(const Context& context, SliceId slice) {
  const store::ClusterState& state = context.environment.GetClusterState();
  size_t member_count = 0;
  size_t running_count = 0;
  size_t resumed_count = 0;
  for (const store::ReplicaId member : state.members_before_restore) {
    if (store::GetMembership(state, member.shard) == store::Membership::kRemoved) continue;
    const PeerLink link = member.shard == context.self.shard
                              ? PeerLink{.is_up = true, .incarnation = context.self.incarnation}
                              : context.environment.GetPeerLink(slice, member.shard);
    ++member_count;
    running_count += link.is_up;
    resumed_count += link.is_up && link.incarnation == member.incarnation;
  }
  return running_count == member_count || 2 * resumed_count > member_count;
}

}  // namespace

Time RestoreBarrier::Poll(Time now, Context& context, SliceId slice) {
  const auto& members = context.environment.GetClusterState().members_before_restore;
  // A new incarnation has no table that could be outdated.
  if (std::ranges::count(members, context.self) == 0) return kNever;
  end_time_ = std::min(end_time_, now + kRestoreBarrierTimeout);
  if (now < end_time_ && HaveEnoughShardsStarted(context, slice)) end_time_ = now;
  context.is_awaiting_shards = now < end_time_;
  return context.is_awaiting_shards ? end_time_ : kNever;
}

}  // namespace shardnat::replication
