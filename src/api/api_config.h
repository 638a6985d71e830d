#pragma once

#include <filesystem>

#include "admin/http_listener.h"
#include "config/source.h"

namespace shardnat::api {

// See deploy/examples/api.toml.
struct ApiConfig {
  Endpoint listen;
  admin::TlsFiles tls_files;
  std::filesystem::path operator_directory;  // Has operator.toml.
  std::filesystem::path audit_log;
};

absl::StatusOr<ApiConfig> LoadApiConfig(const config::Source& source);

}  // namespace shardnat::api
