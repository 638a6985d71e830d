#pragma once

#include <filesystem>

#include "wire/keys.h"

namespace shardnat::config {

// Reads a key ring. Refuses a file that its group or others may access.
absl::StatusOr<wire::KeyRing> ReadKeyFile(const std::filesystem::path& path);

}  // namespace shardnat::config
