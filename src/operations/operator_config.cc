#include "operations/operator_config.h"

#include "admin/access_check.h"
#include "admin/token.h"
#include "base/ids.h"
#include "config/etcd_settings.h"
#include "config/toml_reader.h"

namespace shardnat::operations {
namespace {

void ReadToken(config::TomlReader& reader, const std::string& key, std::string& output) {
  std::filesystem::path path;
  reader.Read(key, path);
  if (path.empty()) return;
  const absl::StatusOr<std::string> token = admin::ReadTokenFile(path);
  if (reader.CheckStatus(key, token.status())) output = *token;
}

}  // namespace

admin::Credentials OperatorConfig::GetCredentials(const std::string& node) const {
  const std::string& shared_token = ParseHostId(node).ok() ? host_admin_token : admin_token;
  return {node_tokens.contains(node) ? node_tokens.at(node) : shared_token,
          nodes_without_tls.contains(node) ? std::filesystem::path() : admin_ca_file};
}

std::filesystem::path GetOperatorConfigPath(const std::filesystem::path& state_directory) {
  return state_directory / "operator.toml";
}

absl::StatusOr<OperatorConfig> LoadOperatorConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load(source));
  OperatorConfig config{.etcd = config::ReadEtcdSettings(reader)};
  ReadToken(reader, "admin_token_file", config.admin_token);
  ReadToken(reader, "host_admin_token_file", config.host_admin_token);
  reader.Read("admin_ca_file", config.admin_ca_file);
  reader.Read("cluster_key_file", config.cluster_key_file);
  reader.Read("network_namespace", config.network_namespace);
  for (const std::string& prefix : reader.ListTables("nodes")) {
    std::string name;
    admin::Address address;
    reader.Read(reader.Require(prefix + "id"), name);
    reader.Read(reader.Require(prefix + "admin"), address, admin::ParseAddress);
    if (reader.HasKey(prefix + "token_file"))
      ReadToken(reader, prefix + "token_file", config.node_tokens[name]);
    if (const auto* endpoint = std::get_if<Endpoint>(&address)) {
      config.tunnel_addresses[name] = endpoint->address;
      if (ParseHostId(name).ok() && !config.admin_token.empty() &&
          config.GetCredentials(name).token.empty() &&
          !admin::kLoopbackPrefix.Contains(endpoint->address)) {
        reader.CheckStatus(prefix + "token_file",
                           MakeInvalidArgument("{} needs it or host_admin_token_file, because no "
                                               "host is sent the token of admin_token_file",
                                               name));
      }
    }
    if (reader.HasKey(prefix + "tunnel_address"))
      reader.Read(prefix + "tunnel_address", config.tunnel_addresses[name], ParseIpv4Address);
    bool uses_tls = true;
    reader.Read(prefix + "tls", uses_tls);
    if (!uses_tls) config.nodes_without_tls.insert(name);
    if (uses_tls && reader.HasKey(prefix + "tls")) reader.Require("admin_ca_file");
    if (!config.nodes.emplace(name, address).second) {
      reader.CheckStatus(prefix + "id", MakeInvalidArgument("{} is listed twice", name));
    }
  }
  RETURN_IF_ERROR(reader.Finish());
  return config;
}

}  // namespace shardnat::operations
