#include "cli/format.h"

#include <fmt/format.h>

#include <vector>

namespace shardnat::cli {

std::string FormatNonzeroCounters(const CounterMap& counters) {
  std::vector<std::string> parts;
  for (const auto& [name, value] : counters) {
    if (value > 0) parts.push_back(fmt::format("{}={}", name, value));
  }
  return fmt::format("{}", fmt::join(parts, " "));
}

std::string FormatField(const nlohmann::json& object, const std::string& key,
                        std::string_view null_text) {
  const nlohmann::json& value = object.at(key);
  if (value.is_null()) return std::string(null_text);
  return value.is_string() ? value.get<std::string>() : value.dump();
}

}  // namespace shardnat::cli
