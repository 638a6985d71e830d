// Runs the API, and manages its tokens.

#include "admin/server.h"
#include "api/api_server.h"
#include "api/tokens.h"
#include "cli/commands/commands.h"
#include "cli/commands/id_parser.h"
#include "cli/table.h"
#include "server/signals.h"

namespace shardnat::cli {
namespace {

absl::Status RunApi(const Context& context, const config::Source& source) {
  ASSIGN_OR_RETURN(const api::ApiConfig config, api::LoadApiConfig(source));
  const admin::ServerOptions options{.endpoint = config.listen,
                                     .certificate_path = config.tls_files.certificate_path};
  if (options.ExposesToken()) {
    fmt::print(stderr, "warning: without certificate_file, tokens cross the network unencrypted\n");
  }
  server::BlockSignals();
  ASSIGN_OR_RETURN(const auto server, api::ApiServer::Start(config));
  const std::string url = fmt::format("{}://{}", options.UsesTls() ? "https" : "http",
                                      ToString(Endpoint{config.listen.address, server->GetPort()}));
  context.PrintResult({{"url", url}}, "Serving the API at " + url);
  while (server::WaitForSignal(1h) != server::Signal::kTerminate) continue;
  return absl::OkStatus();
}

struct TokenOptions {
  store::TokenRecord token;
  std::string file;
  std::optional<HostId> host;
  Ipv4Address tunnel_address;
  std::optional<Ipv4Address> admin_address;
};

absl::Status RunTokenCreate(const Context& context, const TokenOptions& options) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  store::TokenRecord token = options.token;
  if (options.host) {
    token.host = {*options.host, options.tunnel_address,
                  options.admin_address.value_or(options.tunnel_address)};
  }
  RETURN_IF_ERROR(api::CreateToken(client->GetStore(), token, options.file));
  context.PrintResult({{"file", options.file}}, fmt::format("Wrote {}.", options.file));
  return absl::OkStatus();
}

absl::Status RunTokenList(const Context& context) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  RETURN_IF_ERROR(client->ReadStateWithTenants(5s).status());  // Fails if etcd has lost data.
  ASSIGN_OR_RETURN(const auto state, client->GetStore().ReadState(5s, etcd::ListingScope::kAll));
  std::map<std::string, const store::TokenRecord*> tokens;
  for (const auto& [id, token] : state->tokens) {
    if (!token.is_revoked) tokens[token.name] = &token;
  }
  nlohmann::json entries = nlohmann::json::array();
  Table table({"TOKEN", "SCOPES", "TENANT", "HOST", "ADDRESS"});
  for (const auto& [name, token] : tokens) {
    nlohmann::json& entry =
        entries.emplace_back(nlohmann::json{{"name", name}, {"scopes", token->scopes}});
    if (token->tenant) entry["tenant"] = *token->tenant;
    if (token->host) {
      entry["host"] = ToString(token->host->id);
      entry["address"] = ToString(token->host->tunnel_address);
      entry["admin_address"] = ToString(token->host->admin_address);
    }
    table.AddRow({name, fmt::format("{}", fmt::join(token->scopes, ",")),
                  token->tenant ? entry["tenant"].dump() : "", entry.value("host", ""),
                  entry.value("address", "")});
  }
  context.PrintResult({{"tokens", entries}}, table.Format());
  return absl::OkStatus();
}

absl::Status RunTokenRevoke(const Context& context, const std::string& name) {
  ASSIGN_OR_RETURN(const auto client, operations::OperatorClient::Open(context.state_directory));
  RETURN_IF_ERROR(api::RevokeToken(client->GetStore(), name));
  context.PrintResult({{"name", name}, {"revoked", true}},
                      fmt::format("The token {} is revoked.", name));
  return absl::OkStatus();
}

void AddTokenCommands(CLI::App& group) {
  const auto options = std::make_shared<TokenOptions>();
  CLI::App& create =
      AddCommand(group, "create", "Create a token for a service, a tenant or a host",
                 [options](const Context& context) { return RunTokenCreate(context, *options); });
  create.add_option("NAME", options->token.name, "Appears in the audit log")->required();
  create.add_option("FILE", options->file, "The new file for the token, with mode 0600")
      ->required();
  create.add_option("--scope", options->token.scopes, "Such as vms:write,tenants:read, or admin")
      ->delimiter(',')
      ->allow_extra_args(false);
  AddParsedOption(create, "--tenant", options->token.tenant, ParseId<TenantId>,
                  "Restricts it to reading this tenant's resources");
  CLI::Option* host = AddParsedOption(create, "--host", options->host, ParseHostId,
                                      "Makes it the token with which this host registers");
  host->needs(AddParsedOption(create, "--address", options->tunnel_address, ParseIpv4Address,
                              "The address of the host's listen")
                  ->needs(host));
  AddParsedOption(create, "--admin-address", options->admin_address, ParseIpv4Address,
                  "The address of its admin.listen, if that differs")
      ->needs(host);

  AddCommand(group, "list", "List the tokens that are not revoked", RunTokenList);
  const auto name = std::make_shared<std::string>();
  AddCommand(group, "revoke", "Revoke a token",
             [name](const Context& context) { return RunTokenRevoke(context, *name); })
      .add_option("NAME", *name, "The token's name")
      ->required();
}

}  // namespace

void AddApiCommands(CLI::App& root) {
  CLI::App& group = GetCommandGroup(root, "api", "Run the API, and manage its tokens");
  const auto source = std::make_shared<config::Source>();
  CLI::App& run = AddCommand(group, "run", "Run in the foreground; SIGTERM shuts down",
                             [source](const Context& context) { return RunApi(context, *source); });
  run.add_option_function<std::string>(
         "--config", [source](const std::string& path) { source->path = path; },
         "The TOML configuration")
      ->type_name("FILE");
  AddSetOption(run, source->overrides, "Overrides a key of the configuration");
  AddTokenCommands(GetCommandGroup(group, "token", "Create, list and revoke tokens"));
}

}  // namespace shardnat::cli
