#pragma once

#include "config/toml_reader.h"

namespace shardnat::config {

// Selects one of the two data paths while both exist. It must be equal on all nodes.
struct DataPathSettings {
  // `data_path = "routed"`. It is off because that path lacks the output path's check and the
  // simulator's coverage. See journal/routed-data-path.md.
  bool is_routed = false;
  // `fast_path.xdp`. Without it the routed path's workers handle every packet.
  bool uses_xdp = true;
};

DataPathSettings ReadDataPathSettings(TomlReader& reader);

}  // namespace shardnat::config
