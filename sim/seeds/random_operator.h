#pragma once

#include <vector>

#include "replication/buddy_order.h"
#include "sim/seeds/seed_plan.h"
#include "sim/simulation.h"

namespace shardnat::sim {

// Makes random planned changes, without waiting for earlier ones to finish.
class RandomOperator {
 public:
  RandomOperator(Simulation& simulation, const SeedPlan& plan);

  // Makes none, one or several changes, with a probability that is drawn for each seed.
  void MakeChanges();

  // Checks P3's rule for new flows: none that started `propagation_delay` into a drain is on the
  // draining shard's addresses.
  void CheckDrainsTookNoFlows(Duration propagation_delay, Time earliest_start_time);
  // Whether every draining shard has finished.
  bool AreDrainsFinished() const;

  // Follows "Recover from the loss of every shard" in docs/operations.md, and returns true, if
  // every active slice has been reset and is closed, and every lost flow has ended.
  bool ReopenSlicesIfAllClosed();

  // Whether enough shards would remain for two replicas and, with single faults, for one to fail.
  bool CanSpareShard(Node shard) const;

  // The current cap of kCappedTenant.
  std::optional<uint64_t> session_cap() const { return session_cap_; }

 private:
  struct Drain {
    Node shard;
    Time start_time;
    Time end_time = kNever;
  };

  bool HasTwoOtherActiveShards(Node shard) const;
  int CountOtherRunningShards(Node shard, replication::Eligibility min_eligibility) const;
  void MakeChange();
  void DrainShard(Node shard);
  void UndrainShard(Node shard);
  void SetSessionCap(uint64_t cap);

  Simulation& simulation_;
  Administrator& administrator_;
  const SeedPlan& plan_;
  Random random_;
  double change_probability_;
  std::optional<uint64_t> session_cap_;
  std::vector<Drain> drains_;
};

}  // namespace shardnat::sim
