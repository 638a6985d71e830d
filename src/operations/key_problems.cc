#include "operations/key_problems.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/status.h"

namespace shardnat::operations {
namespace {

using KeyIds = std::vector<uint16_t>;  // The oldest first.

// False for a node that does not report its keys.
bool LacksKey(const NodeStatus& node, uint16_t key_id) {
  return std::ranges::count(node.GetField<KeyIds>("key_ids", {key_id}), key_id) == 0;
}

std::vector<const NodeStatus*> ListForwardingNodes(const ClusterStatus& status) {
  std::vector<const NodeStatus*> nodes;
  for (const ShardStatus& shard : status.shards) {
    if (shard.is_member) nodes.push_back(&shard.node);
  }
  for (const NodeStatus& router : status.routers) nodes.push_back(&router);
  return nodes;
}

std::map<uint16_t, NodeNames> GroupHostsByKey(const ClusterStatus& status) {
  std::map<uint16_t, NodeNames> hosts_by_key;
  for (const NodeStatus& host : status.hosts) {
    for (const uint16_t key_id : host.GetField<KeyIds>("attachment_key_ids")) {
      hosts_by_key[key_id].insert(host.name);
    }
  }
  return hosts_by_key;
}

}  // namespace

std::vector<Problem> DetectKeyProblems(const ClusterStatus& status) {
  std::vector<Problem> problems;
  for (const auto& [key_id, hosts] : GroupHostsByKey(status)) {
    Problem problem{
        .severity = Severity::kCritical, .kind = "key_missing", .makes_unhealthy = true};
    for (const NodeStatus* node : ListForwardingNodes(status)) {
      if (LacksKey(*node, key_id)) problem.nodes.insert(node->name);
    }
    if (problem.nodes.empty()) continue;
    problem.message = fmt::format("{}: key_file lacks the key that signed attachments on {}",
                                  FormatNodeNames(problem.nodes), FormatNodeNames(hosts));
    problems.push_back(problem);
  }
  const std::vector<const NodeStatus*> nodes = ListForwardingNodes(status);
  Problem problem{.severity = Severity::kInfo, .kind = "old_key_in_use"};
  for (const auto& entry : GroupHostsByKey(status)) {
    const auto has_newer_key = [&](const NodeStatus* node) {
      const auto key_ids = node->GetField<KeyIds>("key_ids");
      return !key_ids.empty() && !LacksKey(*node, entry.first) && key_ids.back() != entry.first;
    };
    if (!nodes.empty() && std::ranges::all_of(nodes, has_newer_key)) {
      problem.nodes.insert(entry.second.begin(), entry.second.end());
    }
  }
  problem.message = FormatNodeNames(problem.nodes) +
                    ": attachments need an old key; run `shardnat vm refresh` before `key prune`";
  if (!problem.nodes.empty()) problems.push_back(problem);
  return problems;
}

absl::Status CheckKeysOfNewShard(const ClusterStatus& status, const NodeStatus& shard) {
  const std::vector<const NodeStatus*> nodes = ListForwardingNodes(status);
  KeyIds shared_key_ids;
  for (const NodeStatus* node : nodes) shared_key_ids = node->GetField("key_ids", shared_key_ids);
  for (const NodeStatus* node : nodes) {
    if (node == &shard) continue;
    std::erase_if(shared_key_ids, [&](uint16_t key_id) { return LacksKey(*node, key_id); });
  }
  const std::map<uint16_t, NodeNames> hosts_by_key = GroupHostsByKey(status);
  for (const uint16_t key_id : shared_key_ids) {
    const bool is_required = key_id == shared_key_ids.back() || hosts_by_key.contains(key_id);
    if (is_required && LacksKey(shard, key_id)) {
      return MakeFailedPrecondition(
          "{} lacks a cluster key that all other nodes have; update key_file there and reload",
          shard.name);
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::operations
