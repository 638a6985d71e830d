// Injects faults into a local cluster.

#include <fmt/format.h>

#include "absl/strings/str_split.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cluster/local_cluster.h"

namespace shardnat::cli {
namespace {

using cluster::LocalCluster;
using NodeAction = std::function<absl::Status(const LocalCluster&, std::string_view node)>;

CLI::App& AddNodeCommand(CLI::App& group, const std::string& name, const std::string& description,
                         const std::string& new_state, const NodeAction& action) {
  const auto node = std::make_shared<std::string>();
  CLI::App& command = AddCommand(group, name, description, [=](const Context& context) {
    ASSIGN_OR_RETURN(const auto local, LocalCluster::Open(context.state_directory));
    RETURN_IF_ERROR(action(local, *node));
    context.PrintResult({{"node", *node}, {"state", new_state}},
                        fmt::format("{} is {}.", *node, new_state));
    return absl::OkStatus();
  });
  command.add_option("NODE", *node, "Such as shard-0, host-0, router-0 or etcd-0")->required();
  return command;
}

struct PartitionOptions {
  std::string sources;
  std::string destinations;
  bool is_one_way = false;
};

absl::Status RunPartition(const Context& context, const PartitionOptions& options) {
  ASSIGN_OR_RETURN(const auto local, LocalCluster::Open(context.state_directory));
  const std::vector<std::string> sources = absl::StrSplit(options.sources, ',');
  const std::vector<std::string> destinations = absl::StrSplit(options.destinations, ',');
  std::vector<cluster::Link> links;
  for (const std::string& source : sources) {
    for (const std::string& destination : destinations) {
      links.push_back({source, destination});
      if (!options.is_one_way) links.push_back({destination, source});
    }
  }
  RETURN_IF_ERROR(local.CutLinks(links).status());
  context.PrintResult(
      {{"sources", sources}, {"destinations", destinations}, {"one_way", options.is_one_way}},
      fmt::format("Packets from {} to {}{} are dropped.", options.sources, options.destinations,
                  options.is_one_way ? "" : " and back"));
  return absl::OkStatus();
}

absl::Status RunHeal(const Context& context) {
  ASSIGN_OR_RETURN(const auto local, LocalCluster::Open(context.state_directory));
  RETURN_IF_ERROR(local.RestoreAllLinks());
  context.PrintResult({{"healed", true}}, "All partitions have ended.");
  return absl::OkStatus();
}

}  // namespace

void AddFaultCommands(CLI::App& group) {
  AddNodeCommand(
      group, "crash", "Kill a node (SIGKILL); its peers get no ICMP error or RST", "stopped",
      [](const LocalCluster& local, std::string_view node) { return local.CrashNode(node); });
  AddNodeCommand(group, "kill", "Kill only a node's process (SIGKILL); its kernel still answers",
                 "stopped", [](const LocalCluster& local, std::string_view node) {
                   return local.CrashNode(node, /*is_silent=*/false);
                 });
  AddNodeCommand(group, "stop", "Shut a node down (SIGTERM) and wait for its exit", "stopped",
                 &LocalCluster::StopNode);
  AddNodeCommand(group, "pause", "Pause a node (SIGSTOP)", "paused", &LocalCluster::PauseNode);
  AddNodeCommand(group, "resume", "Resume a paused node", "running", &LocalCluster::ResumeNode);

  const auto settings = std::make_shared<std::vector<std::string>>();
  CLI::App& start = AddNodeCommand(group, "start", "Start a crashed or stopped node", "running",
                                   [settings](const LocalCluster& local, std::string_view node) {
                                     return local.StartNode(node, *settings);
                                   });
  AddSetOption(start, *settings, "A setting for this run of the node");

  const auto options = std::make_shared<PartitionOptions>();
  CLI::App& partition =
      AddCommand(group, "partition", "Drop the packets between two sets of nodes",
                 [options](const Context& context) { return RunPartition(context, *options); });
  partition.add_option("FROM", options->sources, "NODE[,NODE...]")->required();
  partition.add_option("TO", options->destinations, "NODE[,NODE...]")->required();
  partition.add_flag("--one-way", options->is_one_way, "Drop only the packets from FROM to TO");
  AddCommand(group, "heal", "End all partitions", RunHeal);
}

}  // namespace shardnat::cli
