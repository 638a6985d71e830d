#pragma once

#include "config/toml_reader.h"
#include "nat/settings.h"
#include "replication/settings.h"
#include "wire/link_settings.h"

namespace shardnat::config {

// The settings that must be equal on all nodes. Every kind of node reads and validates them,
// because their safety conditions span routers and shards, and so that one set of overrides suits
// all nodes.
struct ClusterSettings {
  nat::Settings nat;
  replication::Settings replication;
  wire::LinkSettings link;
};

ClusterSettings ReadClusterSettings(TomlReader& reader);

}  // namespace shardnat::config
