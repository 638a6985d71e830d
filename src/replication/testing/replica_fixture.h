#pragma once

#include <gtest/gtest.h>

#include "replication/testing/replica_cluster.h"

namespace shardnat::replication {

inline constexpr int kShardA = 0;
inline constexpr int kShardB = 1;
inline constexpr int kShardC = 2;
inline constexpr int kShardD = 3;

// A cluster with default settings but a short lease, in which A owns the slice, B is its buddy, and
// both hold 10 keys.
template <int kShardCount>
class ReplicaFixture : public ::testing::Test, public ReplicaCluster {
 protected:
  static constexpr Settings kSettings{.lease = 10s};

  explicit ReplicaFixture(const Settings& settings = kSettings)
      : ReplicaCluster(kShardCount, settings) {}

  void SetUp() override {
    ASSERT_TRUE(RunUntilProtected(kShardA, kShardB));
    InsertKeys(kShardA, 10);
    RunFor(kSettings.relay_period);
  }

  // Inserts a key at `shard`, and returns whether it is committed within `timeout`.
  bool CommitKey(int shard, Duration timeout = 20ms) {
    const KeySetState::Key key = InsertKey(shard);
    return RunUntil(timeout, [&] { return IsCommitted(key); });
  }

  void DropMessages(std::function<bool(int sender, int receiver, const Message&)> is_dropped) {
    SetMessageFilter(
        [is_dropped = std::move(is_dropped)](int sender, int receiver, const Message& message) {
          return std::vector<Duration>(is_dropped(sender, receiver, message) ? 0 : 1);
        });
  }

  void DropMessagesTo(int shard) {
    DropMessages([shard](int, int receiver, const Message&) { return receiver == shard; });
  }

  void CutFromOtherShards(int shard) {
    for (int peer = 0; peer < kShardCount; ++peer) GetFaults(shard).unreachable_shards.insert(peer);
  }
};

}  // namespace shardnat::replication
