#pragma once

#include "config/node_config.h"
#include "router/router_config.h"

namespace shardnat::config {

struct RouterConfig {
  NodeSettings node;
  router::RouterConfig core;
  DeviceLocation uplink;  // The name is empty if the router has only upstream peers.
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source);

}  // namespace shardnat::config
