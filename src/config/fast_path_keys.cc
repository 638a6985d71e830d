#include "config/fast_path_keys.h"

namespace shardnat::config {

void ReadFastPathKeys(TomlReader& reader, fastpath::Config& config) {
  reader.Read("fast_path.session_capacity", config.session_capacity);
  reader.Read("fast_path.vm_capacity", config.vm_capacity);
  reader.Read("fast_path.worker_packet_rate", config.worker_packet_rate);
  reader.Read("fast_path.worker_packet_burst", config.worker_packet_burst);
  reader.CheckStatus("fast_path", fastpath::ValidateConfig(config));
}

}  // namespace shardnat::config
