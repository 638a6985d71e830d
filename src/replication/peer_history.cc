#include "replication/peer_history.h"

#include <algorithm>

namespace shardnat::replication {

void PeerHistory::RecordFailure(Time now, ShardId shard) {
  Peer& peer = peers_[shard];
  peer.healthy_since = kNever;
  const Time earliest_return = peer.failure_time + peer.hold_down;
  // One failure costs an owner two roles in a row.
  if (now < earliest_return) return;
  const bool is_repeated = now < earliest_return + settings_.max_hold_down;
  peer.hold_down =
      is_repeated ? std::min(2 * peer.hold_down, settings_.max_hold_down) : settings_.hold_down;
  peer.failure_time = now;
}

void PeerHistory::RecordFailedAttempt(Time now, ShardId shard) {
  Peer& peer = peers_[shard];
  peer.healthy_since = kNever;
  peer.failed_attempt_time = now;
}

bool PeerHistory::HasEverFailed(ShardId shard) const {
  const auto entry = peers_.find(shard);
  return entry != peers_.end() &&
         std::max(entry->second.failure_time, entry->second.failed_attempt_time) > Time::min();
}

bool PeerHistory::HasFailedAttemptSince(Time time, ShardId shard) const {
  const auto entry = peers_.find(shard);
  return entry != peers_.end() && entry->second.failed_attempt_time > time;
}

bool PeerHistory::ObserveHealth(Time now, ShardId shard, bool is_healthy) {
  Peer& peer = peers_[shard];
  if (!is_healthy || now >= peer.observation_time + settings_.hold_down + settings_.ack_timeout) {
    peer.healthy_since = kNever;
  }
  peer.observation_time = now;
  if (!is_healthy) return false;
  peer.healthy_since = std::min(peer.healthy_since, now);
  return now - peer.healthy_since >= std::max(peer.hold_down, settings_.hold_down);
}

}  // namespace shardnat::replication
