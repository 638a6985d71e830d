#include "config/uplink_settings.h"

#include "config/node_config.h"

namespace shardnat::config {

UplinkSettings ReadUplinkSettings(TomlReader& reader) {
  UplinkSettings settings;
  reader.Read("uplink.interface", settings.interface, ParseInterfaceName);
  reader.Read("uplink.lookup_address", settings.lookup_address, ParseIpv4Address);
  reader.Read("uplink.probe_address", settings.probe_address, ParseIpv4Address);
  return settings;
}

}  // namespace shardnat::config
