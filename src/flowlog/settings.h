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
  // The oldest files are deleted to keep the directory within this size. Without it, they are
  // deleted while the directory exceeds `min_size_mib` and less than `min_free_percent` of its file
  // system is free.
  std::optional<uint32_t> max_size_mib;
  uint32_t min_size_mib = 4096;
  uint32_t min_free_percent = 20;
  // Whether the log and IPFIX include remote endpoints. RFC 6888 REQ-12 advises against it.
  bool log_destinations = false;
  // Receives IPFIX over UDP.
  std::optional<Endpoint> ipfix_collector;

  // The size below which nothing is deleted.
  uint32_t GetGuaranteedSizeMib() const { return max_size_mib.value_or(min_size_mib); }

  bool operator==(const Settings&) const = default;
};

absl::Status ValidateSettings(const Settings& settings);

}  // namespace shardnat::flowlog
