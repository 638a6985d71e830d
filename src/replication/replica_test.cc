// Random faults against the invariants that ReplicaCluster checks, followed by a liveness check.

#include "replication/replica.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "replication/testing/replica_cluster.h"

namespace shardnat::replication {
namespace {

constexpr Settings kSettings{.lease = 400ms,
                             .hold_down = 100ms,
                             .max_hold_down = 200ms,
                             .ack_timeout = 100ms,
                             .relay_period = 50ms,
                             .reset_delay = 100ms};

void ApplyDelayedWrite(ReplicaCluster& cluster, Random& random) {
  std::vector<store::Transaction>& writes = cluster.delayed_writes();
  if (writes.empty()) return;
  const size_t offset = random.DrawBelow(std::min<size_t>(writes.size(), 4));
  cluster.store().Execute(writes[writes.size() - 1 - offset]);
}

void InjectFault(ReplicaCluster& cluster, int shard_count, Random& random) {
  const int shard = static_cast<int>(random.DrawBelow(shard_count));
  ReplicaCluster::Faults& faults = cluster.GetFaults(shard);
  const std::function<void()> actions[] = {
      [&] { cluster.StartShard(shard); },
      [&] { faults.is_paused = true; },
      [&] { faults.is_degraded = true; },
      [&] { faults.health = Health::kUnusable; },
      [&] { faults.is_cut_from_store = true; },
      [&] { faults.loses_store_replies = true; },
      [&] { faults.unreachable_shards.insert(static_cast<int>(random.DrawBelow(shard_count))); },
      [&] { cluster.SetIntent(shard, store::Membership::kDraining); },
      [&] { cluster.SetIntent(shard, store::Membership::kActive, random.DrawBelow(2) == 0); },
      [&] { cluster.GetState(shard).RejectNextRecord(); },
      [&] { ApplyDelayedWrite(cluster, random); },
  };
  if (random.DrawBelow(3) == 0) {
    faults = {};
  } else {
    actions[random.DrawBelow(std::size(actions))]();
  }
}

void RunSeed(uint64_t seed) {
  Random random(seed);
  const int shard_count = 2 + static_cast<int>(random.DrawBelow(3));
  ReplicaCluster cluster(shard_count, kSettings);
  cluster.SetLoad(true);
  cluster.SetMessageFilter([&](int, int, const Message&) {
    std::vector<Duration> delays((random.DrawBelow(12) + 9) / 10);
    for (Duration& delay : delays) delay = 1ms * random.DrawBelow(random.DrawBelow(20) ? 3 : 600);
    return delays;
  });
  for (int count = 0; count < 60; ++count) {
    InjectFault(cluster, shard_count, random);
    cluster.RunFor(1ms * random.DrawBelow(random.DrawBelow(2) ? 20 : 200));
  }

  cluster.SetMessageFilter(nullptr);
  for (int shard = 0; shard < shard_count; ++shard) {
    cluster.GetFaults(shard) = {};
    cluster.SetIntent(shard, store::Membership::kActive);
  }
  cluster.RunFor(1500ms);
  cluster.SetLoad(false);
  cluster.RunFor(300ms);
  ASSERT_TRUE(cluster.RunUntilProtected(0, 1, 0s));
  EXPECT_EQ(cluster.GetState(0).keys(), cluster.GetState(1).keys());
  for (int shard = 2; shard < shard_count; ++shard) EXPECT_EQ(cluster.FindReplica(shard), nullptr);
}

TEST(ReplicaTest, KeepsItsInvariantsUnderRandomFaultsAndConverges) {
  for (uint64_t seed = 0; seed < 100 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RunSeed(seed);
  }
}

}  // namespace
}  // namespace shardnat::replication
