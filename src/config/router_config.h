#pragma once

#include "config/node_config.h"
#include "config/uplink_settings.h"
#include "fabric/settings.h"

namespace shardnat::config {

struct RouterConfig {
  NodeSettings node;
  fabric::Settings fabric;
  DeviceLocation uplink;
  UplinkSettings uplink_route;
  // From the export or withdrawal of a prefix until upstream has applied it.
  Duration uplink_route_propagation = 3s;
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source);

}  // namespace shardnat::config
