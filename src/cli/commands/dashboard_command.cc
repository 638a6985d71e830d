// Serves the live page of a cluster.

#include <unistd.h>

#include "base/status.h"
#include "cli/commands/commands.h"
#include "dashboard/dashboard.h"

namespace shardnat::cli {
namespace {

absl::Status RunDashboard(const Context& context, const admin::ServerOptions& options) {
  RETURN_IF_ERROR(ValidateServerOptions(options));
  if (options.ExposesToken()) {
    fmt::print(stderr,
               "warning: without --certificate-file, the token crosses the network unencrypted\n");
  }
  admin::Server server;
  RETURN_IF_ERROR(dashboard::AddDashboardHandlers(server, context.state_directory));
  RETURN_IF_ERROR(server.Start(options));
  const std::string url = fmt::format("{}://{}:{}/", options.UsesTls() ? "https" : "http",
                                      ToString(options.endpoint->address), server.GetPort());
  context.PrintResult({{"url", url}},
                      fmt::format("Serving the dashboard at {} (Ctrl-C stops it)", url));
  while (true) pause();
}

}  // namespace

void AddDashboardCommand(CLI::App& root) {
  const auto options = std::make_shared<admin::ServerOptions>();
  options->endpoint = Endpoint{Ipv4Address::FromOctets(127, 0, 0, 1), 7080};
  CLI::App& command =
      AddCommand(root, "dashboard", "Serve a live page of the cluster's state",
                 [options](const Context& context) { return RunDashboard(context, *options); });
  AddParsedOption(command, "--listen", options->endpoint, ParseEndpoint,
                  "ADDRESS:PORT (default: 127.0.0.1:7080)");
  command.add_option(
      "--token-file", options->token_path,
      "The password that browsers must give; required unless --listen is on loopback");
  command.add_option("--certificate-file", options->certificate_path,
                     "Serve HTTPS with this PEM certificate");
  command.add_option("--key-file", options->key_path, "The certificate's private key");
}

}  // namespace shardnat::cli
