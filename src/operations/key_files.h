#pragma once

// Creates and changes the files that hold secrets. Each gets mode 0600. In a key file, the newest
// key comes last.

#include <filesystem>
#include <string_view>

#include "absl/status/status.h"

namespace shardnat::operations {

// These two refuse to replace a file.
absl::Status GenerateClusterKeyFile(const std::filesystem::path& path);
absl::Status GenerateTokenFile(const std::filesystem::path& path);

// Writes the keys of a host, such as "host-3", one for each cluster key.
absl::Status DeriveNodeKeyFile(const std::filesystem::path& cluster_key_path, std::string_view node,
                               const std::filesystem::path& output_path);

// The first and last step of a rotation.
absl::Status AppendNewKey(const std::filesystem::path& path);
absl::Status RemoveOldKeys(const std::filesystem::path& path);

}  // namespace shardnat::operations
