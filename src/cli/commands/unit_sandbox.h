#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <string_view>

#include "absl/status/status.h"
#include "config/document.h"

namespace shardnat::cli {

// By the key of the configuration that names each. An empty path is ignored.
using WrittenDirectories = std::map<std::string, std::filesystem::path>;

// Fails if the systemd unit of the node `name` runs `config_path`, and cannot write to one of
// `directories` or read a file that `document` names. With or without systemd, also fails
// for a missing directory that neither systemd nor the node would create.
absl::Status CheckUnitSandbox(std::string_view name, const std::filesystem::path& config_path,
                              const config::Document& document,
                              const WrittenDirectories& directories);

}  // namespace shardnat::cli
