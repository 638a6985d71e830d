#include "api/api_config.h"

#include "config/toml_reader.h"

namespace shardnat::api {

absl::StatusOr<ApiConfig> LoadApiConfig(const config::Source& source) {
  ASSIGN_OR_RETURN(config::TomlReader reader, config::TomlReader::Load(source));
  ApiConfig config{.operator_directory = source.path.parent_path()};
  reader.Read(reader.Require("listen"), config.listen, ParseEndpoint);
  reader.Read("certificate_file", config.tls_files.certificate_path);
  reader.Read("key_file", config.tls_files.key_path);
  reader.Read("operator_directory", config.operator_directory);
  reader.Read(reader.Require("audit_log"), config.audit_log);
  RETURN_IF_ERROR(reader.Finish());
  return config;
}

}  // namespace shardnat::api
