#pragma once

#include "config/toml_reader.h"
#include "fabric/settings.h"

namespace shardnat::config {

// Reads the keys that only a router of the routed data path has.
void ReadFabricKeys(TomlReader& reader, fabric::Settings& settings);

}  // namespace shardnat::config
