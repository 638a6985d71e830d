#pragma once

#include "config/toml_reader.h"
#include "host/agent.h"

namespace shardnat::config {

inline host::VmLimits ReadVmLimits(TomlReader& reader) {
  host::VmLimits limits;
  reader.Read("vm_limits.packet_rate", limits.packet_rate);
  reader.Read("vm_limits.first_packet_rate", limits.first_packet_rate);
  return limits;
}

}  // namespace shardnat::config
