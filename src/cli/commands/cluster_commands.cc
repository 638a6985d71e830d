// Starts, lists and stops a local cluster.

#include <unistd.h>

#include "admin/token.h"
#include "cli/commands/commands.h"
#include "cli/table.h"
#include "cluster/key_rotation.h"
#include "cluster/local_cluster.h"
#include "operations/shard_actions.h"
#include "os/system_error.h"

namespace shardnat::cli {
namespace {

using cluster::LocalCluster;
using cluster::Machine;
using cluster::Manifest;

constexpr Duration kAddShardTimeout = 60s;

std::string GetProcessState(const Machine& machine) {
  if (!os::IsAlive(machine.process)) return "stopped";
  return os::IsStopped(machine.process) ? "paused" : "running";
}

nlohmann::json DescribeCluster(const Manifest& manifest) {
  nlohmann::json json = {{"state_directory", manifest.state_directory},
                         {"namespace_prefix", manifest.namespace_prefix},
                         {"admin_token_file", manifest.GetAdminTokenPath()},
                         {"monitoring_token_file", manifest.GetMonitoringTokenPath()},
                         {"vms", nlohmann::json::array()}};
  for (const Machine& machine : manifest.machines) {
    if (!machine.RunsNode()) continue;
    nlohmann::json node = {{"name", machine.name},
                           {"state", GetProcessState(machine)},
                           {"pid", machine.process.pid},
                           {"address", ToString(machine.address)},
                           {"log_file", manifest.GetLogPath(machine)}};
    if (machine.RunsShardnat()) {
      node["config_file"] = manifest.GetConfigPath(machine);
      node["admin_socket"] = manifest.GetAdminSocketPath(machine);
      node["admin_url"] = machine.GetUrl(cluster::kAdminPort);
    }
    json["nodes"].push_back(std::move(node));
  }
  for (const cluster::Vm& vm : manifest.GetVms()) {
    json["vms"].push_back({{"name", vm.name},
                           {"id", vm.id},
                           {"tenant", vm.tenant},
                           {"address", ToString(vm.address)}});
  }
  return json;
}

absl::Status RunUp(const Context& context, const cluster::ClusterOptions& options) {
  ASSIGN_OR_RETURN(const auto local, LocalCluster::Create(context.state_directory, options));
  ASSIGN_OR_RETURN(const Manifest manifest, local.GetManifest());
  context.PrintResult(DescribeCluster(manifest),
                      fmt::format("The cluster in {} is healthy. Next{}:\n"
                                  "  shardnat status\n"
                                  "  shardnat cluster exec vm-1-0 -- ping 203.0.113.10\n"
                                  "  shardnat cluster crash shard-0\n"
                                  "  shardnat cluster down",
                                  manifest.state_directory.native(),
                                  context.is_state_directory_explicit
                                      ? ", with the same --state-dir or SHARDNAT_STATE_DIR"
                                      : ""));
  return absl::OkStatus();
}

absl::Status RunDown(const Context& context) {
  const absl::StatusOr<LocalCluster> local = LocalCluster::Open(context.state_directory);
  const std::string directory = context.state_directory;
  if (absl::IsNotFound(local.status())) {
    context.PrintResult({{"stopped", false}}, fmt::format("There is no cluster in {}.", directory));
    return absl::OkStatus();
  }
  RETURN_IF_ERROR(local.status());
  RETURN_IF_ERROR(local->Destroy());
  context.PrintResult({{"stopped", true}},
                      fmt::format("The cluster is down. Its logs remain in {}/logs.", directory));
  return absl::OkStatus();
}

absl::Status RunClusterList(const Context& context) {
  ASSIGN_OR_RETURN(const Manifest manifest, cluster::LoadManifest(context.state_directory));
  const nlohmann::json description = DescribeCluster(manifest);
  Table table({"NODE", "STATE", "PID", "ADDRESS", "LOG"});
  for (const nlohmann::json& node : description["nodes"]) {
    table.AddRow(
        {node["name"], node["state"], node["pid"].dump(), node["address"], node["log_file"]});
  }
  context.PrintResult(description, table.Format());
  return absl::OkStatus();
}

absl::Status RunAddShard(const Context& context, bool is_spare) {
  ASSIGN_OR_RETURN(const auto local, LocalCluster::Open(context.state_directory));
  ASSIGN_OR_RETURN(const ShardId shard, local.StartSpareShard());
  context.PrintResult({{"id", ToString(shard)}}, ToString(shard));
  if (is_spare) return absl::OkStatus();
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  RETURN_IF_ERROR(StartShardAction(*client, operations::ShardAction::kAdd, {&shard, 1}));
  return WaitForShardAction(*client, operations::ShardAction::kAdd, shard, kAddShardTimeout);
}

absl::Status RunClusterApi(const Context& context) {
  ASSIGN_OR_RETURN(const Manifest manifest, cluster::LoadManifest(context.state_directory));
  ASSIGN_OR_RETURN(const Machine machine, manifest.FindMachine("api-0"));
  ASSIGN_OR_RETURN(const std::string token, admin::ReadTokenFile(manifest.GetApiTokenPath()));
  const std::string url = machine.GetUrl(cluster::kApiPort);
  context.PrintResult({{"url", url}, {"token", token}},
                      fmt::format("URL:   {}\nToken: {}", url, token));
  return absl::OkStatus();
}

absl::Status RunRotateKey(const Context& context) {
  ASSIGN_OR_RETURN(const Manifest manifest, cluster::LoadManifest(context.state_directory));
  RETURN_IF_ERROR(cluster::RotateClusterKey(manifest));
  context.PrintResult({{"rotated", true}}, "Every node uses a new cluster key.");
  return absl::OkStatus();
}

void AddUpCommand(CLI::App& group) {
  const auto options = std::make_shared<cluster::ClusterOptions>();
  CLI::App& up = AddCommand(group, "up", "Start a cluster and wait until it is healthy",
                            [options](const Context& context) { return RunUp(context, *options); });
  const auto add_number = [&](const char* name, int& target, const char* description) {
    up.add_option(name, target, description)->capture_default_str();
  };
  add_number("--shards", options->shard_count, "Number of shards");
  add_number("--hosts", options->host_count, "Number of hosts");
  add_number("--routers", options->router_count, "Number of routers");
  up.add_option_function<std::string>(
        "--fabric",
        [options](const std::string& name) { options->uses_bgp_fabric = name == "bgp"; },
        "With bgp, shards announce their slices through BIRD, and no router runs")
      ->check(CLI::IsMember({"router", "bgp"}))
      ->default_str("router");
  add_number("--tenants", options->tenant_count, "Number of tenants, each with a VM on every host");
  add_number("--addresses-per-shard", options->addresses_per_shard, "Public addresses of a shard");
  add_number("--etcd-members", options->etcd_member_count, "Number of etcd members: 1, 3 or 5");
  add_number("--shard-workers", options->shard_worker_count, "Worker threads of a shard");
  add_number("--failure-domains", options->failure_domain_count,
             "Number of failure domains; 0 for one per shard");
  add_number("--mtu", options->underlay_mtu, "MTU of the underlay");
  AddParsedOption(up, "--map-delay", options->map_delay, ParseDuration,
                  "Each host learns a new map after a random delay of up to this")
      ->type_name("DURATION");
  AddSetOption(
      up, options->settings,
      "A setting for all nodes that know it, or for some: shard:KEY=VALUE, shard-1:KEY=VALUE");
}

void AddExecCommand(CLI::App& group) {
  struct Options {
    std::string name;
    std::vector<std::string> command;
  };
  const auto options = std::make_shared<Options>();
  CLI::App& exec = AddCommand(
      group, "exec", "Run a command in a namespace: exec NAMESPACE -- COMMAND...",
      [options](const Context& context) {
        ASSIGN_OR_RETURN(const Manifest manifest, cluster::LoadManifest(context.state_directory));
        ASSIGN_OR_RETURN(const auto file, manifest.FindNamespace(options->name));
        if (!context.trailing_arguments.empty()) options->command = context.trailing_arguments;
        // Unlike a plain setns(), `ip netns exec` also gives the command the namespace's /sys.
        const std::string name = file.filename();
        std::vector<const char*> arguments = {"ip", "netns", "exec", name.c_str()};
        for (const std::string& argument : options->command) arguments.push_back(argument.c_str());
        arguments.push_back(nullptr);
        return os::CheckSystemCall(execvp("ip", const_cast<char**>(arguments.data())),
                                   "cannot run ip");
      });
  exec.add_option("NAMESPACE", options->name, "vm-TENANT-HOST, internet, operator or a node")
      ->required();
  exec.add_option("COMMAND", options->command, "The program and its arguments")->required();
}

}  // namespace

void AddClusterCommands(CLI::App& root) {
  CLI::App& group = GetCommandGroup(root, "cluster", "Run a local cluster and inject faults");
  AddUpCommand(group);
  AddCommand(group, "down", "Stop all processes and remove the namespaces", RunDown);
  AddCommand(group, "list", "List the nodes, with their processes and logs", RunClusterList);
  AddCommand(group, "api", "Print the API's URL in the namespace operator, and a token",
             RunClusterApi);
  AddExecCommand(group);
  const auto is_spare = std::make_shared<bool>(false);
  AddCommand(group, "add-shard", "Start a new shard, add it to the placement map and print its id",
             [is_spare](const Context& context) { return RunAddShard(context, *is_spare); })
      .add_flag("--spare", *is_spare, "Only start it, for a later `shardnat shard add`");
  AddCommand(group, "rotate-key", "Replace the cluster key on all nodes", RunRotateKey);
  AddFaultCommands(group);
}

}  // namespace shardnat::cli
