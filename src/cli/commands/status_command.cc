// Shows the state of a cluster.

#include <fmt/format.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/format.h"
#include "cli/table.h"
#include "operations/operator_client.h"

namespace shardnat::cli {
namespace {

using operations::ClusterStatus;
using operations::NodeStatus;

std::string FormatSummary(const ClusterStatus& status) {
  uint64_t session_count = 0;
  size_t healthy_count = 0;
  for (const operations::SliceStatus& slice : status.slices) {
    session_count += slice.session_count;
    healthy_count += slice.problem.empty() ? 1 : 0;
  }
  return fmt::format("{}: {} of {} slices routed and protected, {} sessions, map version {}",
                     status.is_healthy ? "Healthy" : "UNHEALTHY", healthy_count,
                     status.slices.size(), session_count, status.map_version);
}

// Empty for a node that is down or runs a release before 0.3.0.
std::string FormatVersion(const NodeStatus& node) {
  return node.IsReachable() ? node.report.value("version", "") : "";
}

std::string FormatShards(const ClusterStatus& status) {
  Table table({"SHARD", "STATE", "PID", "VERSION", "PREFIX", "DOMAIN", "OWNER OF", "BUDDY OF",
               "SESSIONS", "REFUSED"});
  for (const operations::ShardStatus& shard : status.shards) {
    if (!shard.is_member && !shard.node.IsReachable()) continue;
    std::string state(shard.is_member ? GetName(shard.state) : "spare");
    if (shard.is_evacuating) state += shard.HoldsSlices() ? ", evacuating" : ", evacuated";
    table.AddRow({shard.node.name, state, std::to_string(shard.node.pid), FormatVersion(shard.node),
                  shard.prefix ? ToString(*shard.prefix) : "", shard.failure_domain,
                  std::to_string(shard.owned_slice_count), std::to_string(shard.buddy_slice_count),
                  std::to_string(shard.session_count), FormatNonzeroCounters(shard.refused)});
  }
  return table.Format();
}

void AppendSlices(const ClusterStatus& status, bool show_all, std::vector<std::string>& sections) {
  Table table({"SLICE", "NATIVE", "OWNER", "BUDDY", "EPOCH", "SESSIONS", "PROBLEM"});
  bool has_rows = false;
  for (const operations::SliceStatus& slice : status.slices) {
    if (!show_all && slice.problem.empty()) continue;
    has_rows = true;
    table.AddRow({ToString(slice.prefix), ToString(slice.native_shard), ToString(slice.owner),
                  slice.buddy ? ToString(*slice.buddy) : "", std::to_string(slice.epoch),
                  std::to_string(slice.session_count), slice.problem});
  }
  if (has_rows) sections.push_back(table.Format());
}

std::string FormatOtherNodes(const ClusterStatus& status) {
  Table table({"NODE", "STATE", "PID", "VERSION", "MAP", "DROPS"});
  const auto format_unless_zero = [](uint32_t value) {
    return value == 0 ? "" : std::to_string(value);
  };
  for (const auto* group : {&status.routers, &status.hosts, &status.upstreams}) {
    for (const NodeStatus& node : *group) {
      const char* state = node.IsReady() ? "ready" : "not ready";
      table.AddRow({node.name, node.IsReachable() ? state : "down", format_unless_zero(node.pid),
                    FormatVersion(node), format_unless_zero(node.GetMapVersion()),
                    FormatNonzeroCounters(node.drops)});
    }
  }
  return table.Format();
}

void AppendWarnings(const ClusterStatus& status, std::vector<std::string>& sections) {
  std::vector<std::string> warnings;
  if (!status.store_error.empty()) warnings.push_back("etcd: " + status.store_error);
  std::set<std::string> absent_nodes;
  for (const operations::ShardStatus& shard : status.shards) {
    if (shard.is_removed) absent_nodes.insert(shard.node.name);
  }
  for (const NodeStatus* node : status.GetNodes()) {
    if (node->IsReachable() || !absent_nodes.insert(node->name).second) continue;
    warnings.push_back(fmt::format("{}: {}", node->name, node->error));
  }
  for (const NodeStatus* node : status.GetNodes()) {
    if (!node->IsReachable()) continue;
    if (node->report.value("impaired", false)) {
      warnings.push_back(node->name +
                         ": impaired: most of its links to shards are degraded or avoided");
    }
    std::map<std::string, std::vector<std::string>> peers_by_state;
    for (const nlohmann::json& link : node->report.value("link_problems", nlohmann::json())) {
      if (!absent_nodes.contains(link.at("peer")))
        peers_by_state[link.at("state")].push_back(link.at("peer"));
    }
    for (const auto& [state, peers] : peers_by_state) {
      warnings.push_back(
          fmt::format("{}: link to {}: {}", node->name, fmt::join(peers, ", "), state));
    }
  }
  for (const operations::ShardStatus& shard : status.shards) {
    if (!shard.node.IsReachable() || (!shard.is_draining && !shard.is_evacuating)) continue;
    if (const absl::Status check = status.CheckSafeToStop(shard); !check.ok()) {
      warnings.push_back(fmt::format("{}: {}", shard.node.name, std::string(check.message())));
    }
  }
  if (!warnings.empty())
    sections.push_back(fmt::format("Warnings:\n  {}", fmt::join(warnings, "\n  ")));
}

absl::Status RunStatus(const Context& context, bool show_all_slices) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  const ClusterStatus status = client->GetStatus();
  std::vector<std::string> sections = {FormatSummary(status), FormatShards(status)};
  AppendSlices(status, show_all_slices, sections);
  sections.push_back(FormatOtherNodes(status));
  AppendWarnings(status, sections);
  context.PrintResult(ToJson(status), fmt::format("{}", fmt::join(sections, "\n\n")));
  return absl::OkStatus();
}

}  // namespace

void AddStatusCommand(CLI::App& root) {
  const auto show_all = std::make_shared<bool>(false);
  AddCommand(root, "status", "Show the cluster's health, shards, slices and other nodes",
             [show_all](const Context& context) { return RunStatus(context, *show_all); })
      .add_flag("--slices", *show_all, "List all slices, not only those with a problem");
}

}  // namespace shardnat::cli
