#pragma once

#include <string_view>
#include <type_traits>

#include "config/toml_reader.h"

namespace shardnat::cli {

// Parses an id that is written as a plain number, such as a TenantId.
template <typename Id>
absl::StatusOr<Id> ParseId(std::string_view text) {
  ASSIGN_OR_RETURN(const auto number, config::MakeNumberParser<std::underlying_type_t<Id>>()(text));
  return Id{number};
}

inline absl::StatusOr<uint16_t> ParsePort(std::string_view text) {
  return config::MakeNumberParser<uint16_t>(1, UINT16_MAX)(text);
}

}  // namespace shardnat::cli
