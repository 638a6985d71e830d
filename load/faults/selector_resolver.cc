#include "load/faults/selector_resolver.h"

#include <algorithm>
#include <numeric>

#include "base/status.h"
#include "load/faults/status_sampler.h"

namespace shardnat::load {
namespace {

NodeSet SampleHosts(int host_count, double fraction, RandomStream random) {
  constexpr double kRoundingError = 1e-9;
  std::vector<int> hosts(host_count);
  std::iota(hosts.begin(), hosts.end(), 0);
  random.ShuffleValues(std::span(hosts));
  hosts.resize(std::max<size_t>(1, std::ceil(fraction * host_count - kRoundingError)));
  std::sort(hosts.begin(), hosts.end());
  return {Role::kHost, std::move(hosts), true};
}

// Returns the shard with the highest count, and the lowest index among equals.
absl::StatusOr<int> SelectMaximum(const std::map<int, double>& counts, std::string_view error) {
  if (counts.empty()) return MakeFailedPrecondition("{}", error);
  const auto has_lower_count = [](const auto& left, const auto& right) {
    return left.second < right.second;
  };
  return std::max_element(counts.begin(), counts.end(), has_lower_count)->first;
}

}  // namespace

SelectorResolver::SelectorResolver(const RunContext& context) : context_(context) {
  for (int shard = 0; shard < context.workload.topology.shard_count; ++shard) shards_.insert(shard);
}

absl::StatusOr<NodeSet> SelectorResolver::ResolveSelector(const Selector& selector,
                                                          RandomStream random) const {
  ASSIGN_OR_RETURN(NodeSet nodes, ResolveBase(selector, random));
  for (const Selector::Relation relation : selector.relations) {
    std::set<int> shards;
    for (const int shard : nodes.indexes) {
      ASSIGN_OR_RETURN(const std::vector<int> related_shards, FollowRelation(relation, shard));
      shards.insert(related_shards.begin(), related_shards.end());
    }
    nodes = {Role::kShard, {shards.begin(), shards.end()}, true};
  }
  return nodes;
}

void SelectorResolver::RegisterEvent(const WorkloadEvent& event, const NodeSet& target) {
  if (!event.alias.empty()) aliases_[event.alias] = target;
  if (event.action == Action::kAddShard)
    shards_.insert(target.indexes.begin(), target.indexes.end());
}

absl::StatusOr<NodeSet> SelectorResolver::ResolveBase(const Selector& selector,
                                                      RandomStream random) const {
  NodeSet nodes;
  switch (selector.base) {
    case Selector::Base::kShard:
      return NodeSet{Role::kShard, {selector.shard}, true};
    case Selector::Base::kAlias:
      if (aliases_.contains(selector.alias)) return aliases_.at(selector.alias);
      return MakeError(absl::StatusCode::kNotFound, "the alias '{}' is undefined", selector.alias);
    case Selector::Base::kBusiestShard: {
      ASSIGN_OR_RETURN(const int shard, FindBusiestShard({}));
      return NodeSet{Role::kShard, {shard}, true};
    }
    case Selector::Base::kAllShards:
      return NodeSet{Role::kShard, {shards_.begin(), shards_.end()}};
    case Selector::Base::kHosts:
      return SampleHosts(context_.workload.topology.host_count, selector.host_fraction, random);
    case Selector::Base::kRouter:
      return NodeSet{Role::kRouter, {selector.router}, true};
    case Selector::Base::kFabric:
      nodes.role = Role::kRouter;
      for (const wire::RouterAddress& router : context_.deployment.GetFabric().routers) {
        nodes.indexes.push_back(ToNumber(router.id));
      }
      break;
    case Selector::Base::kControlPlane:
      nodes.role = Role::kControlPlane;
      for (const Node node : context_.deployment.ListNodes()) {
        if (node.role == Role::kControlPlane) nodes.indexes.push_back(node.index);
      }
      if (nodes.indexes.empty()) return MakeFailedPrecondition("no part runs an etcd member");
      break;
  }
  std::sort(nodes.indexes.begin(), nodes.indexes.end());
  return nodes;
}

absl::StatusOr<std::vector<int>> SelectorResolver::FollowRelation(Selector::Relation relation,
                                                                  int shard) const {
  std::vector<int> shards;
  if (relation == Selector::Relation::kMachineOf) {
    std::copy_if(shards_.begin(), shards_.end(), std::back_inserter(shards), [&](int other) {
      return context_.deployment.ShareFailureDomain({Role::kShard, shard}, {Role::kShard, other});
    });
  } else if (relation == Selector::Relation::kBuddyOf) {
    ASSIGN_OR_RETURN(shards.emplace_back(), FindBuddy(shard));
  } else {
    const std::vector<Ipv4Prefix> prefixes =
        GetNativePrefixes(context_.deployment.GetOperator().GetStatus(), {Role::kShard, {shard}});
    ASSIGN_OR_RETURN(shards.emplace_back(), FindBusiestShard(prefixes));
    if (prefixes.empty()) return MakeFailedPrecondition("shard-{} has no prefix", shard);
  }
  return shards;
}

absl::StatusOr<int> SelectorResolver::FindBuddy(int shard) const {
  const auto id = static_cast<ShardId>(shard);
  const operations::ClusterStatus status = context_.deployment.GetOperator().GetStatus();
  std::map<int, double> buddies;
  std::map<int, double> successors;  // Former buddies, for a shard that owns nothing any more.
  for (const operations::SliceStatus& slice : status.slices) {
    if (slice.owner == id && slice.buddy) buddies[ToNumber(*slice.buddy)] += slice.session_count;
    if (slice.owner != id && slice.native_shard == id)
      successors[ToNumber(slice.owner)] += slice.session_count;
  }
  return SelectMaximum(buddies.empty() ? successors : buddies, ToString(id) + " has no buddy");
}

absl::StatusOr<int> SelectorResolver::FindBusiestShard(
    const std::vector<Ipv4Prefix>& prefixes) const {
  size_t router_index = 0;
  const absl::StatusOr<std::vector<RouteRecord>> routes = ReadRoutes(context_, router_index);
  const absl::StatusOr<TrafficProgress> progress = context_.traffic.GetProgress();
  std::map<int, double> flow_counts;
  for (const RouteRecord& route :
       progress.ok() && routes.ok() ? *routes : std::vector<RouteRecord>()) {
    if (!prefixes.empty() && std::count(prefixes.begin(), prefixes.end(), route.prefix) == 0)
      continue;
    double& flow_count = flow_counts[route.shard];
    for (const auto& [address, count] : progress->open_flow_counts) {
      if (route.prefix.Contains(address)) flow_count += count;
    }
  }
  // A part that has failed must still make the collective call.
  flow_counts = context_.parts.SumCounts(flow_counts);
  RETURN_IF_ERROR(routes.status());
  RETURN_IF_ERROR(progress.status());
  return SelectMaximum(flow_counts, "the fabric has no route for the selected prefixes");
}

std::vector<Ipv4Prefix> GetNativePrefixes(const operations::ClusterStatus& status,
                                          const NodeSet& shards) {
  std::vector<Ipv4Prefix> prefixes;
  for (const operations::SliceStatus& slice : status.slices) {
    if (shards.Contains(Role::kShard, ToNumber(slice.native_shard)))
      prefixes.push_back(slice.prefix);
  }
  return prefixes;
}

}  // namespace shardnat::load
