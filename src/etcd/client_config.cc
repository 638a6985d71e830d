#include "etcd/client_config.h"

#include "base/status.h"

namespace shardnat::etcd {

absl::Status ValidateClientConfig(const ClientConfig& config) {
  if (config.endpoints.empty()) {
    return MakeInvalidArgument("etcd.endpoints must list at least one URL");
  }
  if (config.certificate_file.empty() != config.key_file.empty()) {
    return MakeInvalidArgument("etcd.certificate_file and etcd.key_file must be given together");
  }
  const bool has_tls_files = !config.ca_file.empty() || !config.certificate_file.empty();
  for (const std::string& endpoint : config.endpoints) {
    if (endpoint.starts_with("https://")) continue;
    if (!endpoint.starts_with("http://")) {
      return MakeInvalidArgument("etcd endpoint \"{}\" must start with http:// or https://",
                                 endpoint);
    }
    if (has_tls_files) {
      return MakeInvalidArgument(
          "etcd endpoint \"{}\" must start with https://, because TLS files are configured",
          endpoint);
    }
  }
  return absl::OkStatus();
}

}  // namespace shardnat::etcd
