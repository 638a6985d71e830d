#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace shardnat::admin {

// Serializes `json` on one line, or indented. Replaces invalid UTF-8 instead of throwing.
inline std::string FormatJson(const nlohmann::json& json, int indent = -1) {
  return json.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace);
}

}  // namespace shardnat::admin
