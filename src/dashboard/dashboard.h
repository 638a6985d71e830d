#pragma once

#include <filesystem>

#include "admin/server.h"

namespace shardnat::dashboard {

// Serves the page at / and its data at /overview. Blocks for the first sample of the cluster, and
// takes one every second until `server` is destroyed. Follows changes of the operator.toml in
// `state_directory`.
absl::Status AddDashboardHandlers(admin::Server& server,
                                  const std::filesystem::path& state_directory);

}  // namespace shardnat::dashboard
