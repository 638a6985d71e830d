#pragma once

#include <cstdint>
#include <filesystem>

namespace shardnat::usage {

struct Settings {
  // Created if necessary, and used by one shard only. If it is empty, the shard keeps no usage.
  std::filesystem::path directory;
  uint16_t retention_days = 100;
};

}  // namespace shardnat::usage
