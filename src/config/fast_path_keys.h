#pragma once

#include "config/toml_reader.h"
#include "fastpath/table_set.h"

namespace shardnat::config {

// Reads the capacities and rates of a routed shard's fast path into `config`, and validates it.
void ReadFastPathKeys(TomlReader& reader, fastpath::Config& config);

}  // namespace shardnat::config
