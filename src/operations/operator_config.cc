#include "operations/operator_config.h"

#include "admin/token.h"
#include "config/etcd_settings.h"
#include "config/toml_reader.h"

namespace shardnat::operations {

std::filesystem::path GetOperatorConfigPath(const std::filesystem::path& state_directory) {
  return state_directory / "operator.toml";
}

absl::StatusOr<OperatorConfig> LoadOperatorConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load(source));
  OperatorConfig config{.etcd = config::ReadEtcdSettings(reader)};
  std::filesystem::path token_file;
  reader.Read("admin_token_file", token_file);
  reader.Read("cluster_key_file", config.cluster_key_file);
  reader.Read("network_namespace", config.network_namespace);
  for (const std::string& prefix : reader.ListTables("nodes")) {
    std::string name;
    admin::Address address;
    reader.Read(reader.Require(prefix + "id"), name);
    reader.Read(reader.Require(prefix + "admin"), address, admin::ParseAddress);
    if (!config.nodes.emplace(name, address).second) {
      reader.CheckStatus(prefix + "id", MakeInvalidArgument("{} is listed twice", name));
    }
  }
  RETURN_IF_ERROR(reader.Finish());
  if (!token_file.empty()) {
    ASSIGN_OR_RETURN(config.admin_token, admin::ReadTokenFile(token_file));
  }
  return config;
}

}  // namespace shardnat::operations
