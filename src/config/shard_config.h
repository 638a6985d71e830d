#pragma once

#include <string>

#include "config/node_config.h"
#include "config/uplink_settings.h"
#include "etcd/client.h"
#include "fastpath/table_set.h"
#include "flowlog/settings.h"
#include "shard/shard_config.h"
#include "usage/settings.h"

namespace shardnat::config {

struct ShardConfig {
  NodeSettings node;
  shard::ShardConfig core;
  fastpath::Config fast_path;
  UplinkSettings uplink;
  uint8_t bgp_kernel_table = 74;  // See server::SliceExporter.
  Ipv4Prefix prefix;
  std::string failure_domain;
  etcd::ClientConfig etcd;
  flowlog::Settings flow_log;
  usage::Settings usage;
};

// Reads and validates the configuration and the key file. Has no side effects.
absl::StatusOr<ShardConfig> LoadShardConfig(const Source& source);

}  // namespace shardnat::config
