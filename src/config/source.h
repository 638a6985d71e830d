#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace shardnat::config {

// Where a configuration comes from.
struct Source {
  std::filesystem::path path;          // A TOML file, or empty for none.
  std::vector<std::string> overrides;  // "KEY=VALUE", as given to --set. The last one wins.
  size_t max_byte_count = 1 << 20;     // Of the file.
};

}  // namespace shardnat::config
