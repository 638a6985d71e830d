#pragma once

#include <deque>
#include <map>
#include <vector>

#include "sim/flow.h"
#include "sim/world.h"
#include "store/cluster_state.h"

namespace shardnat::sim {

// Checks P2 for the flows whose replicas were both lost. Their endpoints may not have noticed, so
// no other flow may get their ports before their idle timeouts end. Only an operator's reopening
// excuses that.
class LostFlowChecker {
 public:
  explicit LostFlowChecker(World& world) : world_(world) {}

  void ObserveStore(const store::ClusterState& state);
  // Both replicas in `slice` are gone. Must precede the end of the flows on its `prefix`.
  void RecordLoss(const store::SliceRecord& slice, Ipv4Prefix prefix,
                  const std::deque<Flow>& flows);
  void CheckFlow(const Flow& flow);

 private:
  struct LostFlow {
    const Flow* flow;
    Time end_time;
    SliceId slice;
    Epoch epoch;
  };

  World& world_;
  std::multimap<Endpoint, LostFlow> lost_flows_;
};

}  // namespace shardnat::sim
