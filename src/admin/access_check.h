// Decides which requests a TCP listener serves.

#pragma once

#include <functional>

#include "admin/server.h"

namespace shardnat::admin {

inline constexpr Ipv4Prefix kLoopbackPrefix{Ipv4Address::FromOctets(127, 0, 0, 0), 8};

using AccessCheck = std::function<absl::Status(const HttpRequest&)>;

// Reads the token files. `options.endpoint` must be set.
absl::StatusOr<AccessCheck> CreateTcpAccessCheck(const ServerOptions& options);

}  // namespace shardnat::admin
