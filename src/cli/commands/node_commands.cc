// Runs nodes, and checks and reloads their configuration.

#include <sys/resource.h>

#include "admin/handlers/handlers.h"
#include "admin/http_listener.h"
#include "admin/token.h"
#include "api/host_registration.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/commands/unit_sandbox.h"
#include "cli/table.h"
#include "config/start_checks.h"
#include "config/timing_rules.h"
#include "operations/host_attachments.h"
#include "operations/reload.h"
#include "os/scheduling.h"
#include "server/prefix_history.h"
#include "store/actions.h"

namespace shardnat::cli {
namespace {

admin::ServerOptions GetAdminOptions(const config::NodeSettings& node) {
  return {.socket_path = node.admin.socket,
          .endpoint = node.admin.listen,
          .token_path = node.admin.token_file,
          .monitoring_token_path = node.admin.monitoring_token_file,
          .certificate_path = node.admin.certificate_file,
          .key_path = node.admin.key_file};
}

template <auto LoadConfig>
auto LoadValidConfig(const config::Source& source) -> decltype(LoadConfig(source)) {
  ASSIGN_OR_RETURN(auto config, LoadConfig(source));
  RETURN_IF_ERROR(admin::ValidateServerOptions(GetAdminOptions(config.node)));
  if constexpr (std::is_same_v<decltype(config), config::HostConfig>) {
    if (!config.api.endpoints.empty())
      RETURN_IF_ERROR(admin::ReadTokenFile(config.api.token_file).status());
  }
  return config;
}

// Away from the shard's machine, only an operator.toml says how to reach the shard's etcd.
absl::StatusOr<store::ClusterStatePointer> ReadClusterOfShard(const Context& context,
                                                              const config::ShardConfig& config,
                                                              bool is_own_machine) {
  constexpr Duration kTimeout = 2s;
  constexpr auto kScope = etcd::ListingScope::kWithoutTenants;
  if (is_own_machine) {
    ASSIGN_OR_RETURN(const auto store, etcd::Client::Create(config.etcd));
    return store->ReadState(kTimeout, kScope);
  }
  const auto client = operations::OperatorClient::Open(context.state_directory);
  if (!client.ok() ||
      !std::ranges::is_permutation((*client)->GetConfig().etcd.endpoints, config.etcd.endpoints)) {
    return absl::NotFoundError("--state-dir has no operator.toml with the same etcd.endpoints");
  }
  return (*client)->GetStore().ReadState(kTimeout, kScope);
}

template <typename Config>
WrittenDirectories ListWrittenDirectories(const Config& config) {
  WrittenDirectories directories = {{"admin.socket", config.node.admin.socket.parent_path()}};
  if constexpr (std::is_same_v<Config, config::ShardConfig>) {
    directories["flow_log.directory"] = config.flow_log.directory;
  } else if constexpr (std::is_same_v<Config, config::HostConfig>) {
    directories["state_directory"] = config.vm_changes_file.parent_path();
  }
  return directories;
}

// A shard with such a pair would wait for etcd without end.
absl::Status CheckEtcdKeyPair(const etcd::ClientConfig& etcd) {
  const absl::Status status = admin::ValidateTlsFiles({etcd.certificate_file, etcd.key_file});
  // Unlike the admin API's key, this one may have any mode.
  return absl::IsInvalidArgument(status) ? status : absl::OkStatus();
}

template <auto LoadConfig>
absl::Status CheckNode(const Context& context, const config::Source& source) {
  ASSIGN_OR_RETURN(auto config, LoadValidConfig<LoadConfig>(source));
  std::vector<std::string> skipped_checks;
  const absl::Status locality = config::CheckLocalAddress("listen", config.node.listen);
  config::Warnings warnings;
  if (locality.ok()) {
    ASSIGN_OR_RETURN(warnings, config::CheckMachine(config));
    RETURN_IF_ERROR(CheckUnitSandbox(config.node.name, source.path, config.node.document,
                                     ListWrittenDirectories(config)));
  } else {
    skipped_checks.push_back(
        fmt::format("whether it can start on its machine ({})", std::string(locality.message())));
  }
  if constexpr (std::is_same_v<decltype(config), config::ShardConfig>) {
    if (locality.ok()) {
      RETURN_IF_ERROR(CheckEtcdKeyPair(config.etcd));
      RETURN_IF_ERROR(server::PrefixHistory::Load(config.flow_log.directory).status());
    }
    // A shard waits for an unreachable etcd, so that is no reason to refuse its start.
    if (const auto state = ReadClusterOfShard(context, config, locality.ok()); state.ok()) {
      store::ShardRegistration registration{.id = config.core.id, .prefix = config.prefix};
      RETURN_IF_ERROR(store::PlanRegistration(**state, registration).status());
      RETURN_IF_ERROR(config::AdaptTimingToPeers(**state, config.core).status());
    } else {
      skipped_checks.push_back(fmt::format("whether the prefix agrees with etcd ({})",
                                           std::string(state.status().message())));
    }
  }
  if (GetAdminOptions(config.node).ExposesToken()) {
    warnings.emplace_back("without admin.certificate_file, tokens cross the network unencrypted");
  }
  for (const std::string& warning : warnings) fmt::print(stderr, "warning: {}\n", warning);
  std::string text = fmt::format("The configuration of {} is valid.", config.node.name);
  for (const std::string& check : skipped_checks) text += fmt::format("\nNot checked: {}.", check);
  context.PrintResult(
      {{"id", config.node.name}, {"valid", true}, {"skipped_checks", skipped_checks}}, text);
  return absl::OkStatus();
}

template <auto LoadConfig>
absl::Status ReloadLocalNode(const Context& context, const config::Source& source) {
  ASSIGN_OR_RETURN(const auto config, LoadConfig(source));
  const config::NodeSettings& node = config.node;
  if (node.admin.socket.empty())
    return MakeFailedPrecondition("admin.socket is not set; send SIGHUP");
  RETURN_IF_ERROR(
      admin::SendRequest(node.admin.socket, {}, {"/v1/reload", nlohmann::json::object()}).status());
  context.PrintResult({{"id", node.name}, {"reloaded", true}}, node.name + " has reloaded.");
  return absl::OkStatus();
}

template <typename NodeServer>
absl::Status RunNode(const config::Source& source) {
  ASSIGN_OR_RETURN(const std::unique_ptr<NodeServer> node, NodeServer::Start(source));
  // The admin threads inherit this, so that a large reply does not delay a worker on the same CPU.
  constexpr int kAdminNiceIncrement = 10;
  RETURN_IF_ERROR(os::SetThreadNice(getpriority(PRIO_PROCESS, 0) + kAdminNiceIncrement));
  admin::Server admin_server;
  admin::AddHandlers(admin_server, *node);
  RETURN_IF_ERROR(admin_server.Start(GetAdminOptions(node->GetConfig().node)));
  if constexpr (std::is_same_v<NodeServer, server::HostServer>) {
    RETURN_IF_ERROR(api::StartHostRegistration(node->GetConfig()));
  }
  return node->Run();
}

absl::Status UnloadHost(const Context& context, const config::Source& source) {
  ASSIGN_OR_RETURN(const config::HostConfig config, config::LoadHostConfig(source));
  RETURN_IF_ERROR(server::HostServer::UnloadDataPath(config));
  context.PrintResult({{"id", config.node.name}, {"unloaded", true}},
                      config.node.name + " carries no packet until its next start.");
  return absl::OkStatus();
}

template <typename NodeServer, auto LoadConfig>
void AddProcessCommands(CLI::App& group) {
  const auto source = std::make_shared<config::Source>();
  CLI::App& run =
      AddCommand(group, "run", "Run in the foreground; SIGHUP reloads, SIGTERM shuts down",
                 [source](const Context&) {
                   ASSIGN_OR_RETURN(const auto config, LoadValidConfig<LoadConfig>(*source));
                   RETURN_IF_ERROR(config::CheckMachine(config).status());
                   return RunNode<NodeServer>(*source);
                 });
  CLI::App& check = AddCommand(
      group, "check", "Check a configuration without applying it",
      [source](const Context& context) { return CheckNode<LoadConfig>(context, *source); });
  CLI::App& reload = AddCommand(
      group, "reload", "Reload the node that runs on this machine",
      [source](const Context& context) { return ReloadLocalNode<LoadConfig>(context, *source); });
  std::vector commands = {&run, &check, &reload};
  if constexpr (std::is_same_v<NodeServer, server::HostServer>) {
    commands.push_back(&AddCommand(
        group, "unload", "Remove the programs and tables of a stopped agent from the kernel",
        [source](const Context& context) { return UnloadHost(context, *source); }));
  }
  for (CLI::App* command : commands) {
    command
        ->add_option_function<std::string>(
            "--config", [source](const std::string& path) { source->path = path; },
            "The TOML configuration")
        ->type_name("FILE");
    AddSetOption(*command, source->overrides, "Overrides a key of the configuration");
  }
}

absl::Status RunReload(const Context& context, const std::vector<std::string>& names) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  nlohmann::json nodes = nlohmann::json::array();
  Table table({"NODE", "RESULT"});
  int failure_count = 0;
  absl::Status listing_status = names.empty() ? client->CheckAllShardsAreKnown() : absl::OkStatus();
  if (names.empty() && listing_status.ok()) listing_status = CheckAllHostsAreKnown(*client);
  for (const auto& [name, reply] : ReloadNodes(*client, names)) {
    const std::string result = reply.ok() ? "reloaded" : std::string{reply.status().message()};
    nodes.push_back({{"id", name}, {"reloaded", reply.ok()}, {"result", result}});
    table.AddRow({name, result});
    failure_count += reply.ok() ? 0 : 1;
  }
  context.PrintResult({{"nodes", nodes}}, table.Format());
  if (failure_count == 0) return listing_status;
  return MakeFailedPrecondition("{} of {} nodes did not reload", failure_count, nodes.size());
}

}  // namespace

void AddNodeCommands(CLI::App& root) {
  AddProcessCommands<server::ShardServer, config::LoadShardConfig>(GetShardGroup(root));
  AddProcessCommands<server::RouterServer, config::LoadRouterConfig>(
      GetCommandGroup(root, "router", "Run a router"));
  AddProcessCommands<server::HostServer, config::LoadHostConfig>(
      GetCommandGroup(root, "host", "Run a host agent"));

  const auto names = std::make_shared<std::vector<std::string>>();
  AddCommand(root, "reload", "Make nodes read their configuration and keys again",
             [names](const Context& context) { return RunReload(context, *names); })
      .add_option("NODE", *names, "Default: all nodes");
}

}  // namespace shardnat::cli
