#pragma once

#include <functional>
#include <optional>
#include <thread>

#include "absl/status/statusor.h"
#include "base/time.h"
#include "config/uplink_settings.h"
#include "shard/uplink_monitor.h"

namespace shardnat::server {

// Returns the number of extra pings for the next probe. Their answers are those of the gateway that
// has sent the most. So are the `answer_count` answers to probes since the last call, which can
// include those to earlier probes.
using ProbeHandler =
    std::function<int(const absl::Status& result, int answer_count, shard::ExtraPings extra_pings)>;

// Starts a thread that checks the route to the internet and pings its gateways once in each
// `interval`. It calls `handle_result` each time, with OK if each has sent a reply that took at
// most `timeout`, and with kDataLoss if only some have. Some pings have up to `tunnel_mtu` bytes.
// `find_public_address` returns one of the node's, as the source of a GatewayProbe's reflections.
absl::StatusOr<std::jthread> StartUplinkProber(
    const config::UplinkSettings& settings, size_t tunnel_mtu, Duration interval, Duration timeout,
    std::function<std::optional<Ipv4Address>()> find_public_address, ProbeHandler handle_result);

}  // namespace shardnat::server
