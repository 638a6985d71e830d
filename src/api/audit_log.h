#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "absl/status/status.h"

namespace shardnat::api {

// Appends `entry`, with the time, as one line of JSON. The line is on the disk after a success.
// It opens the file for each line, so the file can be renamed at any time. Thread-safe.
absl::Status AppendAuditEntry(const std::filesystem::path& path, nlohmann::json entry);

}  // namespace shardnat::api
