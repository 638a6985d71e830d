#pragma once

#include <vector>

#include "config/node_config.h"
#include "upstream/upstream_peer.h"

namespace shardnat::config {

struct UpstreamConfig {
  NodeSettings node;
  upstream::UpstreamConfig core;
  DeviceLocation device;
  std::vector<Ipv4Prefix> routes;  // The public prefixes, which the kernel routes into the device.
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<UpstreamConfig> LoadUpstreamConfig(const Source& source);

}  // namespace shardnat::config
