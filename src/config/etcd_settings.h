#pragma once

#include "config/toml_reader.h"
#include "etcd/client.h"

namespace shardnat::config {

// Reads the table [etcd], which must have `endpoints`.
etcd::ClientConfig ReadEtcdSettings(TomlReader& reader);

}  // namespace shardnat::config
