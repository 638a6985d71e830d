// Runs nodes, and checks and reloads their configuration.

#include <sys/resource.h>

#include "admin/handlers/handlers.h"
#include "base/status.h"
#include "cli/commands/commands.h"
#include "cli/table.h"
#include "operations/reload.h"
#include "os/scheduling.h"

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
absl::StatusOr<config::NodeSettings> CheckConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(const auto config, LoadConfig(source));
  RETURN_IF_ERROR(admin::ValidateServerOptions(GetAdminOptions(config.node)));
  return config.node;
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
  return node->Run();
}

template <typename NodeServer, auto LoadConfig>
void AddProcessCommands(CLI::App& group) {
  const auto source = std::make_shared<config::Source>();
  CLI::App& run =
      AddCommand(group, "run", "Run in the foreground; SIGHUP reloads, SIGTERM shuts down",
                 [source](const Context&) {
                   RETURN_IF_ERROR(CheckConfig<LoadConfig>(*source).status());
                   return RunNode<NodeServer>(*source);
                 });
  CLI::App& check = AddCommand(
      group, "check", "Check a configuration without applying it",
      [source](const Context& context) {
        ASSIGN_OR_RETURN(const auto node, CheckConfig<LoadConfig>(*source));
        if (GetAdminOptions(node).ExposesToken()) {
          fmt::print(
              stderr,
              "warning: without admin.certificate_file, tokens cross the network unencrypted\n");
        }
        context.PrintResult({{"id", node.name}, {"valid", true}},
                            fmt::format("The configuration of {} is valid.", node.name));
        return absl::OkStatus();
      });
  CLI::App& reload = AddCommand(
      group, "reload", "Reload the node that runs on this machine",
      [source](const Context& context) { return ReloadLocalNode<LoadConfig>(context, *source); });
  for (CLI::App* command : {&run, &check, &reload}) {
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
  for (const auto& [name, reply] : ReloadNodes(*client, names)) {
    const std::string result = reply.ok() ? "reloaded" : std::string{reply.status().message()};
    nodes.push_back({{"id", name}, {"reloaded", reply.ok()}, {"result", result}});
    table.AddRow({name, result});
    failure_count += reply.ok() ? 0 : 1;
  }
  context.PrintResult({{"nodes", nodes}}, table.Format());
  if (failure_count == 0) return absl::OkStatus();
  return MakeFailedPrecondition("{} of {} nodes did not reload", failure_count, nodes.size());
}

}  // namespace

void AddNodeCommands(CLI::App& root) {
  AddProcessCommands<server::ShardServer, config::LoadShardConfig>(GetShardGroup(root));
  AddProcessCommands<server::RouterServer, config::LoadRouterConfig>(
      GetCommandGroup(root, "router", "Run a router"));
  AddProcessCommands<server::HostServer, config::LoadHostConfig>(
      GetCommandGroup(root, "host", "Run a host agent"));
  AddProcessCommands<server::UpstreamServer, config::LoadUpstreamConfig>(
      GetCommandGroup(root, "upstream", "Run an upstream peer"));

  const auto names = std::make_shared<std::vector<std::string>>();
  AddCommand(root, "reload", "Make nodes read their configuration and keys again",
             [names](const Context& context) { return RunReload(context, *names); })
      .add_option("NODE", *names, "Default: all nodes");
}

}  // namespace shardnat::cli
