#include "config/uplink_settings.h"

#include "config/node_config.h"
#include "io/route_lookup.h"

namespace shardnat::config {

UplinkSettings ReadUplinkSettings(TomlReader& reader) {
  UplinkSettings settings;
  reader.Read("uplink.interface", settings.interface, ParseInterfaceName);
  reader.Read("uplink.lookup_address", settings.lookup_address, ParseIpv4Address);
  reader.Read("uplink.probe_address", settings.probe_address, ParseIpv4Address);
  return settings;
}

std::string FindUplinkInterface(const UplinkSettings& settings) {
  if (!settings.interface.empty()) return settings.interface;
  absl::StatusOr<io::NetlinkSocket> netlink = io::NetlinkSocket::Open();
  if (!netlink.ok()) return {};
  const absl::StatusOr<io::Route> route = io::FindRoute(*netlink, settings.lookup_address);
  return route.ok() ? route->GetInterfaceName() : std::string();
}

}  // namespace shardnat::config
