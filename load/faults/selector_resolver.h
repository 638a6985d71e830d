#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "load/faults/run_context.h"

namespace shardnat::load {

// Turns selectors into nodes, from the state of the run at the time of the call.
class SelectorResolver {
 public:
  explicit SelectorResolver(const RunContext& context);

  // Returns kNotFound if `selector` uses an alias that no executed event has defined.
  absl::StatusOr<NodeSet> ResolveSelector(const Selector& selector, RandomStream random) const;
  // Notes the alias that `event` defines and the shards that it adds.
  void RegisterEvent(const WorkloadEvent& event, const NodeSet& target);

 private:
  absl::StatusOr<NodeSet> ResolveBase(const Selector& selector, RandomStream random) const;
  absl::StatusOr<std::vector<int>> FollowRelation(Selector::Relation relation, int shard) const;
  absl::StatusOr<int> FindBuddy(int shard) const;
  // The shard that receives the most open flows of `prefixes`, or of all prefixes without any.
  absl::StatusOr<int> FindBusiestShard(const std::vector<Ipv4Prefix>& prefixes) const;

  const RunContext& context_;
  std::set<int> shards_;  // Without the spares that have not been added.
  std::map<std::string, NodeSet> aliases_;
};

// The prefixes of the slices that are native to `shards`.
std::vector<Ipv4Prefix> GetNativePrefixes(const operations::ClusterStatus& status,
                                          const NodeSet& shards);

}  // namespace shardnat::load
