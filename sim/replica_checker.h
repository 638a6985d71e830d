#pragma once

#include <map>
#include <set>
#include <tuple>

#include "sim/cluster.h"
#include "sim/lost_flow_checker.h"
#include "sim/partial_buddy_checker.h"
#include "sim/traffic.h"

namespace shardnat::sim {

// Checks the invariants behind the promises by reading the shards' tables, which finds a defect
// even if no crash follows to expose it:
//   - Both replicas in a slice record hold the session of every live flow (P1, P4). Until its
//     snapshot ends, a PartialBuddyChecker checks a partial buddy instead.
//   - No replica with a lease, in any role, may translate a live flow's endpoint for another flow
//   (P2).
//   - No flow has sessions on two slices.
//   - The store never accepts two different owners for one epoch, and no record flaps.
//   - No two shards can commit as the owner of one epoch.
// It also tells `traffic` when no recorded replica has a whole table, and runs a LostFlowChecker.
class ReplicaChecker {
 public:
  ReplicaChecker(World& world, const Cluster& cluster, Traffic& traffic)
      : world_(world), cluster_(cluster), traffic_(traffic) {}

  void ObserveStore(const store::ClusterState& state);
  void ObserveCrash();
  // Between these calls, the store may lose or replace a record that none of its replicas knows.
  // The replicas of the record that takes its place must hold every live flow.
  void StartStoreRepair() { is_repairing_store_ = true; }
  void FinishStoreRepair(const store::ClusterState& state);

  void CheckFlow(const Flow& flow);
  void CheckAllFlows();
  void CheckSessionsAreUnique();
  // Holds only while the cluster is healthy and no record is in transit.
  bool AreReplicasEqual(SliceId slice) const;

  // Whether a crash of `node` would lose a slice.
  bool HoldsLastReplica(Node node) const;

 private:
  struct SliceState {
    bool HasEndpointOf(const Flow& flow) const;

    store::SliceRecord record;  // The newest, which a restored store may lack.
    std::set<Ipv4Prefix> prefixes;
    std::set<std::tuple<Epoch, uint64_t, store::ReplicaId>> seen_versions;  // With their owners.
    bool is_lost = false;
    Time write_count_start;
    int write_count = 0;
  };

  std::vector<Node> GetRunningReplicas(const store::SliceRecord& record) const;
  // The running replicas, without a partial buddy whose snapshot has not ended.
  std::vector<Node> GetWholeReplicas(const store::SliceRecord& record) const;
  bool IsKnownToAReplica(const store::SliceRecord& record) const;
  void DetectFlapping(SliceState& slice);
  void DetectLoss(SliceState& slice);
  void LoseFlows(const SliceState& slice);
  void CheckOwnersAreUnique();
  void CheckNoLeaseCoversAnotherFlow(SliceId slice, const Flow& flow);
  void CheckReplicasHoldFlow(const SliceState& slice, const Flow& flow);

  World& world_;
  const Cluster& cluster_;
  Traffic& traffic_;
  LostFlowChecker lost_flow_checker_{world_};
  PartialBuddyChecker partial_buddy_checker_{world_, cluster_};
  std::map<SliceId, SliceState> slices_;
  bool is_repairing_store_ = false;
};

}  // namespace shardnat::sim
