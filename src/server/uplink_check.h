#pragma once

#include <optional>

#include "absl/status/status.h"
#include "config/router_config.h"
#include "io/route_lookup.h"

namespace shardnat::server {

// Fails unless `route` uses `expected_interface`, or any if that is empty, and it has a carrier.
absl::Status CheckInternetRoute(const io::Route& route, const std::string& expected_interface);

// Asks the kernel how it would forward a packet from `public_address` that the router writes to
// its uplink device. Returns why that packet would not leave through a working uplink, or OK.
// Without `public_address` it checks only the devices. Sends no packet.
// Call it in the device's network namespace.
absl::Status CheckUplink(const config::RouterConfig& config,
                         std::optional<Ipv4Address> public_address);

}  // namespace shardnat::server
