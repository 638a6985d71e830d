#pragma once

// Changes the configuration of one network namespace. An empty path is the caller's namespace.

#include <filesystem>
#include <string>
#include <string_view>

#include "absl/status/status.h"

namespace shardnat::cluster {

// Runs each line of `commands` with `program`, which is `ip` or `tc`.
absl::Status RunBatch(const std::string& program, const std::filesystem::path& network_namespace,
                      std::string_view commands);

inline absl::Status RunIpCommands(const std::filesystem::path& network_namespace,
                                  std::string_view commands) {
  return RunBatch("ip", network_namespace, commands);
}

// Writes /proc/sys/net/`name`. Does nothing if the kernel lacks that parameter.
absl::Status SetNetworkParameter(const std::filesystem::path& network_namespace,
                                 std::string_view name, std::string_view value);

}  // namespace shardnat::cluster
