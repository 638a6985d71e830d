#include "operations/link_problems.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <map>

namespace shardnat::operations {
namespace {

// For each state. The remaining links share one more problem.
constexpr int kMaxGroupCount = 3;

struct LinkStateText {
  std::string_view state;
  std::string_view format;  // Of the common node's peers.
};

// If the two ends of a link report different states, the earlier entry is the more specific.
constexpr auto kLinkStates = std::to_array<LinkStateText>({
    {"version_mismatch", "no protocol version in common with {}"},
    {"key_mismatch", "no key in common with {}"},
    {"one_way", "packets pass in only one direction between it and {}"},
    {"down", "no packets pass between it and {}"},
    {"degraded", "packets are lost or delayed between it and {}"},
});

using PeersByNode = std::map<std::string, NodeNames, NodeNameOrder>;

NodeNames ListAbsentNodes(const ClusterStatus& status) {
  NodeNames names;
  for (const ShardStatus& shard : status.shards) {
    if (!shard.is_member) names.insert(shard.node.name);
  }
  for (const NodeStatus* node : status.GetNodes()) {
    if (!node->IsReachable()) names.insert(node->name);
  }
  return names;
}

// Returns one undirected graph for each entry of kLinkStates. A link is in at most one of them.
std::array<PeersByNode, kLinkStates.size()> BuildGraphs(const ClusterStatus& status) {
  const NodeNames absent_nodes = ListAbsentNodes(status);
  // These ignore probes on purpose, and have a problem of their own.
  NodeNames withdrawn_routers;
  for (const NodeStatus& router : status.routers) {
    if (!router.IsReady() || router.GetField<bool>("impaired"))
      withdrawn_routers.insert(router.name);
  }
  std::array<PeersByNode, kLinkStates.size()> graphs;
  std::set<std::pair<std::string, std::string>> known_links;
  for (size_t index = 0; index < kLinkStates.size(); ++index) {
    for (const NodeStatus* node : status.GetNodes()) {
      for (const auto& [peer, state] : node->link_problems) {
        if (state != kLinkStates[index].state || absent_nodes.contains(peer)) continue;
        if (!node->name.starts_with("shard-") && withdrawn_routers.contains(peer)) continue;
        if (!known_links.insert(std::minmax(node->name, peer)).second) continue;
        graphs[index][node->name].insert(peer);
        graphs[index][peer].insert(node->name);
      }
    }
  }
  return graphs;
}

// Removes the node with the most links from `graph`, and returns the problem of those links.
Problem ExtractLargestGroup(const LinkStateText& text, PeersByNode& graph) {
  const auto group = graph.extract(
      std::ranges::max_element(graph, {}, [](const auto& entry) { return entry.second.size(); }));
  for (const std::string& peer : group.mapped()) {
    const auto entry = graph.find(peer);
    if (entry == graph.end()) continue;  // A link between two workers of one node.
    entry->second.erase(group.key());
    if (entry->second.empty()) graph.erase(entry);
  }
  Problem problem{.kind = fmt::format("link_{}", text.state), .nodes = group.mapped()};
  problem.message =
      group.key() + ": " + fmt::format(fmt::runtime(text.format), FormatNodeNames(problem.nodes));
  problem.nodes.insert(group.key());
  return problem;
}

Problem SummarizeGraph(const LinkStateText& text, const PeersByNode& graph) {
  Problem problem{.kind = fmt::format("link_{}", text.state)};
  size_t link_end_count = 0;
  for (const auto& [node, peers] : graph) {
    problem.nodes.insert(node);
    link_end_count += peers.size();
  }
  problem.message = fmt::format("{}: {} in the state {}", FormatNodeNames(problem.nodes),
                                FormatCount((link_end_count + 1) / 2, "more link"), text.state);
  return problem;
}

}  // namespace

std::vector<Problem> DetectLinkProblems(const ClusterStatus& status) {
  std::vector<Problem> problems;
  auto graphs = BuildGraphs(status);
  for (size_t index = 0; index < kLinkStates.size(); ++index) {
    PeersByNode& graph = graphs[index];
    for (int count = 0; count < kMaxGroupCount && !graph.empty(); ++count) {
      problems.push_back(ExtractLargestGroup(kLinkStates[index], graph));
    }
    if (!graph.empty()) problems.push_back(SummarizeGraph(kLinkStates[index], graph));
  }
  return problems;
}

}  // namespace shardnat::operations
