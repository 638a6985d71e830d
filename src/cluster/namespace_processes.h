#pragma once

#include <filesystem>
#include <span>

#include "absl/status/status.h"

namespace shardnat::cluster {

// Kills every process but the caller in the network namespaces `files`, and waits for their exit.
absl::Status KillProcessesInNamespaces(std::span<const std::filesystem::path> files);

}  // namespace shardnat::cluster
