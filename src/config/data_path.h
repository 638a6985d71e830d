#pragma once

#include "config/toml_reader.h"

namespace shardnat::config {

// Selects one of the two data paths while both exist. It must be equal on all nodes.
struct DataPathSettings {
  // `data_path = "routed"`. It is off because journal/routed-data-path.md lists open defects.
  bool is_routed = false;
  // `fast_path.xdp`. Without it the routed path's workers handle every packet.
  bool uses_xdp = true;
};

DataPathSettings ReadDataPathSettings(TomlReader& reader);

}  // namespace shardnat::config
