#pragma once

#include <map>

#include "base/ids.h"
#include "replication/settings.h"

namespace shardnat::replication {

// The recent failures of other shards, as one replica saw them. It keeps an unstable shard from
// getting a role back, and so from causing another stall.
class PeerHistory {
 public:
  explicit PeerHistory(const Settings& settings) : settings_(settings) {}

  // Notes that `shard` has lost a role by failing. A repeated failure doubles its hold-down.
  void RecordFailure(Time now, ShardId shard);

  // Notes that `shard` failed as a learner, which harms no flow and only restarts its hold-down.
  void RecordFailedAttempt(Time now, ShardId shard);

  bool HasEverFailed(ShardId shard) const;
  bool HasFailedAttemptSince(Time time, ShardId shard) const;

  // Takes the current health of `shard`, and returns whether it has been healthy for its whole
  // hold-down. A long interval between two calls does not count as healthy.
  bool ObserveHealth(Time now, ShardId shard, bool is_healthy);

 private:
  struct Peer {
    Duration hold_down{};  // 0 until the first failure.
    Time failure_time = Time::min();
    Time failed_attempt_time = Time::min();
    Time healthy_since = kNever;
    Time observation_time = Time::min();
  };

  const Settings& settings_;
  std::map<ShardId, Peer> peers_;
};

}  // namespace shardnat::replication
