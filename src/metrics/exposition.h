#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

namespace shardnat::metrics {

inline constexpr const char* kContentType = "text/plain; version=0.0.4; charset=utf-8";

// Converts a node's answer to GET /v1/status to Prometheus's text format. No label names a tenant,
// VM, host or flow, so the number of series depends only on the number of slices on the node.
std::string FormatMetrics(const nlohmann::json& report);

}  // namespace shardnat::metrics
