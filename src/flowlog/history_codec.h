#pragma once

// The request and the response of a shard's POST /v1/history.

#include <nlohmann/json.hpp>

#include "flowlog/history.h"

namespace shardnat::flowlog {

nlohmann::json ToJson(const HistoryRequest& request);
// May let nlohmann::json exceptions escape.
HistoryRequest ParseHistoryRequest(const nlohmann::json& json);

nlohmann::json ToJson(const HistoryScan& scan);
absl::StatusOr<HistoryScan> ParseHistoryScan(const nlohmann::json& json);

}  // namespace shardnat::flowlog
