#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "absl/status/status.h"
#include "base/address.h"

namespace shardnat::flowlog {

struct Settings {
  // Created if necessary, and used by one shard only. Empty disables the log on disk.
  std::filesystem::path directory;
  // The oldest files are deleted to keep the directory within this size.
  uint32_t max_size_mib = 4096;
  // Whether the log and IPFIX include remote endpoints. RFC 6888 REQ-12 advises against it.
  bool log_destinations = false;
  // Receives IPFIX over UDP.
  std::optional<Endpoint> ipfix_collector;

  bool operator==(const Settings&) const = default;
};

absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::flowlog
