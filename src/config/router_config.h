#pragma once

#include "config/node_config.h"
#include "fabric/settings.h"

namespace shardnat::config {

struct RouterConfig {
  NodeSettings node;
  fabric::Settings fabric;
  bool uses_xdp = true;
  DeviceLocation uplink;
  // The interface that the route to the internet must use. Empty if any will do.
  std::string uplink_interface;
  // The destination whose route stands for the internet. Only a default route covers the default.
  Ipv4Address uplink_lookup_address = Ipv4Address::FromOctets(203, 0, 113, 1);
  // From the export or withdrawal of a prefix until upstream has applied it.
  Duration uplink_route_propagation = 3s;
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source);

}  // namespace shardnat::config
