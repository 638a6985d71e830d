// Decides which requests a TCP listener serves.

#pragma once

#include <functional>
#include <string>

#include "admin/server.h"

namespace shardnat::admin {

// The path and two headers of an HTTP request.
struct AccessRequest {
  std::string path;
  std::string host;
  std::string authorization;
};

using AccessCheck = std::function<absl::Status(const AccessRequest&)>;

// Reads the token files. `options.endpoint` must be set.
absl::StatusOr<AccessCheck> CreateTcpAccessCheck(const ServerOptions& options);

}  // namespace shardnat::admin
