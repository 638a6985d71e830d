#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

namespace shardnat::admin {

inline constexpr const char* kJsonContentType = "application/json; charset=utf-8";

// Serializes `json` on one line, or indented. Replaces invalid UTF-8 instead of throwing.
inline std::string FormatJson(const nlohmann::json& json, int indent = -1) {
  return json.dump(indent, ' ', false, nlohmann::json::error_handler_t::replace);
}

template <typename Value>
nlohmann::json ToStringOrNull(const std::optional<Value>& value) {
  return value ? nlohmann::json(ToString(*value)) : nlohmann::json();
}

}  // namespace shardnat::admin
