#include "replication/buddy_selector.h"

#include <algorithm>

#include "store/queries.h"

namespace shardnat::replication {
namespace {

// Bounds the links that an owner keeps open only to see whether a better buddy has returned,
// unless its buddy is in its own failure domain.
constexpr size_t kMaxWatchedCandidateCount = 3;
// After this many doublings a search covers every possible shard id.
constexpr int64_t kMaxSearchStep = 17;

bool IsLinkHealthy(const PeerLink& link, store::ReplicaId replica) {
  return link.is_up && !link.is_degraded && link.incarnation == replica.incarnation;
}

size_t GetIndexInNativeShard(const store::ClusterState& state, const store::SliceRecord& record) {
  if (record.IsGroup()) return ToNumber(record.id);
  const std::vector<store::SliceRecord> slices = store::GetNativeSlices(state, record.native_shard);
  return std::count_if(slices.begin(), slices.end(),
                       [&](const store::SliceRecord& slice) { return slice.id < record.id; });
}

}  // namespace

BuddySelector::BuddySelector(Context& context, const store::SliceRecord& record,
                             PeerHistory& history)
    : context_(context), record_(record), history_(history) {
  ListCandidates();
}

void BuddySelector::HandleClusterChange() {
  const store::ClusterState& state = context_.environment.GetClusterState();
  if (!registrations_.SharesStorageWith(state.registrations) ||
      !intents_.SharesStorageWith(state.intents)) {
    ListCandidates();
  }
}

void BuddySelector::ListCandidates() {
  const store::ClusterState& state = context_.environment.GetClusterState();
  registrations_ = state.registrations;
  intents_ = state.intents;
  // If inherited slices had the owner's buddy, each further failure would move all of them again.
  const bool is_spread =
      context_.settings.spread_buddies || record_.native_shard != context_.self.shard;
  // Otherwise the substitutes of a failed buddy are spread, so that no worker gets all snapshots.
  const size_t index = GetIndexInNativeShard(state, record_);
  candidates_ =
      ListBuddyCandidates(state, context_.self.shard, is_spread ? index : 0, is_spread ? 0 : index);
  native_replica_.reset();
  shards_in_own_domain_.clear();
  for (const Candidate& candidate : candidates_) {
    if (candidate.shares_failure_domain) shards_in_own_domain_.insert(candidate.replica.shard);
    if (candidate.replica.shard == record_.native_shard &&
        candidate.eligibility == Eligibility::kFull) {
      native_replica_ = candidate.replica;
    }
  }
}

std::optional<store::ReplicaId> BuddySelector::FindReplacement(Time now, Time search_start,
                                                               const Requirement& requirement) {
  const int64_t step = (now - search_start) / context_.settings.candidate_timeout;
  size_t remaining_count = size_t{1} << std::min(step, kMaxSearchStep);
  std::optional<store::ReplicaId> degraded_candidate;
  if (candidates_.empty()) return std::nullopt;
  const size_t stride = (candidates_.size() - 1) / requirement.max_candidate_count + 1;
  for (size_t rank = (now - search_start) / 1s % stride; rank < candidates_.size();
       rank += stride) {
    const auto& [registered, eligibility, shares_failure_domain] = candidates_[rank];
    if (eligibility < requirement.min_eligibility) break;
    if (history_.HasFailedAttemptSince(now - requirement.retry_delay, registered.shard)) continue;
    const bool is_buddy_shard = record_.buddy && record_.buddy->shard == registered.shard;
    if (!is_buddy_shard && remaining_count-- == 0) return std::nullopt;
    const PeerLink link = context_.environment.GetPeerLink(record_.id, registered.shard);
    // A worker that is cut from the store sees a restart only on the link.
    const store::ReplicaId replica{registered.shard, link.incarnation};
    if (!link.is_up || replica < registered || (is_buddy_shard && replica <= *record_.buddy))
      continue;
    if (link.is_peer_congested && !requirement.allows_congested_peer) continue;
    if (!link.is_degraded) return replica;
    if (!degraded_candidate && requirement.allows_degraded_link) degraded_candidate = replica;
  }
  return step > 0 ? degraded_candidate : std::nullopt;
}

std::optional<store::ReplicaId> BuddySelector::FindFailbackTarget(Time now, bool has_hold_down) {
  if (!native_replica_) return std::nullopt;
  // The native placement is the only one that is known to fit, so congestion is no obstacle.
  const PeerLink link = context_.environment.GetPeerLink(record_.id, native_replica_->shard);
  const bool is_ready = HasPassedHoldDown(now, *native_replica_) ||
                        (!has_hold_down && IsLinkHealthy(link, *native_replica_) &&
                         !history_.HasFailedAttemptSince(now - 2 * context_.settings.ack_timeout,
                                                         native_replica_->shard));
  return is_ready ? native_replica_ : std::nullopt;
}

std::optional<store::ReplicaId> BuddySelector::FindBetterBuddy(Time now) {
  // The snapshot is optional, and would take a late worker's time from new flows and from acks.
  if (native_replica_ == record_.buddy || context_.environment.IsLate()) return std::nullopt;
  for (size_t rank = 0; rank < std::min(candidates_.size(), kMaxWatchedCandidateCount); ++rank) {
    const auto& [replica, eligibility, shares_failure_domain] = candidates_[rank];
    if (replica == record_.buddy || eligibility != Eligibility::kFull) break;
    // The native shard returns by failback.
    if (replica == native_replica_) continue;
    if (HasPassedHoldDown(now, replica)) return replica;
    if (rank == 0 && !history_.HasEverFailed(replica.shard) && IsHealthy(replica)) return replica;
  }
  return std::nullopt;
}

// Any shard of a failed domain may be the only one to return, so this watches all of them.
std::optional<store::ReplicaId> BuddySelector::FindBuddyInOtherDomain(
    Time now, Duration retry_delay, std::optional<store::ReplicaId> learner) const {
  if (!record_.buddy || !shards_in_own_domain_.contains(record_.buddy->shard)) return std::nullopt;
  std::optional<store::ReplicaId> best;
  for (const auto& [replica, eligibility, shares_failure_domain] : candidates_) {
    if (shares_failure_domain || eligibility != Eligibility::kFull) break;
    if (best && replica != learner) continue;
    if (IsHealthy(replica) && !history_.HasFailedAttemptSince(now - retry_delay, replica.shard)) {
      best = replica;
    }
  }
  return best;
}

bool BuddySelector::IsHealthy(store::ReplicaId replica) const {
  const PeerLink link = context_.environment.GetPeerLink(record_.id, replica.shard);
  return IsLinkHealthy(link, replica) && !link.is_peer_congested;
}

bool BuddySelector::HasPassedHoldDown(Time now, store::ReplicaId replica) {
  return history_.ObserveHealth(now, replica.shard, IsHealthy(replica));
}

}  // namespace shardnat::replication
