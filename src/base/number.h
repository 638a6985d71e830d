#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace shardnat {

// Parses all of `text` as a decimal number in the range of Number.
template <typename Number>
std::optional<Number> ParseNumber(std::string_view text) {
  Number number{};
  const char* end = text.data() + text.size();
  const auto result = std::from_chars(text.data(), end, number);
  if (result.ec != std::errc() || result.ptr != end) return std::nullopt;
  return number;
}

}  // namespace shardnat
