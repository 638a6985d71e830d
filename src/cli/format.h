#pragma once

// Values as text for a terminal.

#include <nlohmann/json.hpp>
#include <string>
#include <string_view>

#include "base/counters.h"

namespace shardnat::cli {

// Returns text such as "rate_limit=3 session_cap=7".
std::string FormatNonzeroCounters(const CounterMap& counters);

// Returns the member `key` of `object`, which must exist. A string has no quotes.
std::string FormatField(const nlohmann::json& object, const std::string& key,
                        std::string_view null_text = "none");

}  // namespace shardnat::cli
