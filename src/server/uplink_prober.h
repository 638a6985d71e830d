#pragma once

#include <functional>
#include <thread>

#include "absl/status/statusor.h"
#include "config/uplink_settings.h"

namespace shardnat::server {

// Starts a thread that checks a shard's route to the internet and pings its gateway. It calls
// `handle_change` with each new status of its shard::UplinkMonitor.
absl::StatusOr<std::jthread> StartUplinkProber(
    const config::UplinkSettings& settings, std::function<void(const absl::Status&)> handle_change);

}  // namespace shardnat::server
