#pragma once

#include "config/data_path.h"
#include "config/node_config.h"
#include "fabric/settings.h"
#include "router/router_config.h"

namespace shardnat::config {

// An edge of a router that bypasses the kernel's network stack with AF_XDP, which divides the cost
// of a lone packet. Off by default, because it needs the names of dedicated interfaces, steering of
// their queues and more capabilities. Turn it on where routers are limited by CPU. See
// journal/router-edges.md.
struct XdpSettings {
  std::string interface;
  Ipv4Address gateway;  // The next hop of everything that is sent.
};

struct RouterConfig {
  NodeSettings node;
  router::RouterConfig core;
  DataPathSettings data_path;
  fabric::Settings fabric;  // Only for the routed data path.
  DeviceLocation uplink;    // The name is empty if the router has only upstream peers.
  // The interface that the route to the internet must use. Empty if any will do.
  std::string uplink_interface;
  // The destination whose route stands for the internet. Only a default route covers the default.
  Ipv4Address uplink_lookup_address = Ipv4Address::FromOctets(203, 0, 113, 1);
  // From the export or withdrawal of a prefix until upstream has applied it.
  Duration uplink_route_propagation = 3s;
  std::optional<XdpSettings> xdp_underlay;
  std::optional<XdpSettings> xdp_uplink;
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source);

}  // namespace shardnat::config
