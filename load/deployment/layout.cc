#include "load/deployment/layout.h"

#include <set>

#include "load/workload/table_reader.h"

namespace shardnat::load {
namespace {

constexpr int kMaxThreadCount = 256;
constexpr size_t kMaxPartCount = 256;

absl::StatusOr<Node> ParseNode(std::string_view text) {
  const int index = ParseNumber<uint16_t>(text.substr(text.find('-') + 1)).value_or(0);
  for (const Role role : {Role::kShard, Role::kRouter, Role::kControlPlane}) {
    if (text == GetNodeName(role, index)) return Node{role, index};
  }
  return MakeInvalidArgument("expected shard-N, router-N or etcd-N, but got '{:.64}'", text);
}

absl::StatusOr<std::string> ParseArgument(std::string_view text) { return std::string(text); }

LayoutNode ReadNode(const TableReader& table) {
  LayoutNode node;
  table.ReadValue(table.Require("id"), node.node, ParseNode);
  table.ReadArray("command", node.command, ParseArgument);
  table.CheckCondition(!node.command.empty(), "command", "expected a program and its arguments");
  table.ReadValue(table.Require("address"), node.address, ParseIpv4Address);
  return node;
}

}  // namespace

absl::StatusOr<Layout> LoadLayout(const std::filesystem::path& path) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load({path}));
  const TableReader root(reader, "");
  Layout layout;
  root.ReadValue(root.Require("router_config"), layout.router_config);
  std::set<Node> nodes;
  int total_thread_count = 0;
  for (const TableReader& table : root.ListTables(root.Require("parts"))) {
    LayoutPart& part = layout.parts.emplace_back();
    table.ReadValue(table.Require("bridge"), part.bridge, ParseArgument);
    table.ReadValue(table.Require("address"), part.address, ParseIpv4Address);
    table.ReadNumber("threads", part.thread_count, 0, kMaxThreadCount);
    table.ReadArray("routers", part.routers, ParseRouterId);
    total_thread_count += part.thread_count;
    for (const TableReader& node_table : table.ListTables("nodes")) {
      part.nodes.push_back(ReadNode(node_table));
      node_table.CheckCondition(nodes.insert(part.nodes.back().node).second, "id", "occurs twice");
    }
  }
  RETURN_IF_ERROR(reader.Finish());
  if (total_thread_count == 0 || layout.parts.size() > kMaxPartCount) {
    return MakeInvalidArgument("{}: expected at most {} parts, one of them with positive threads",
                               path.native(), kMaxPartCount);
  }
  return layout;
}

}  // namespace shardnat::load
