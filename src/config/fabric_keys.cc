#include "config/fabric_keys.h"

namespace shardnat::config {

void ReadFabricKeys(TomlReader& reader, fabric::Settings& settings) {
  reader.Read("fast_path.probe_interval", settings.probe_interval);
  reader.Read("fast_path.probe_miss_count", settings.probe_miss_count);
  reader.Read("fast_path.copy_ring_bytes", settings.copy_ring_bytes);
}

}  // namespace shardnat::config
