#include "config/router_config.h"

#include <algorithm>

#include "config/cluster_settings.h"

namespace shardnat::config {

absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load(source));
  RouterConfig config = {.node = ReadNodeSettings(reader)};
  fabric::Settings& fabric = config.fabric;
  reader.Read(reader.Require("id"), fabric.id, ParseRouterId);
  config.node.name = ToString(fabric.id);
  fabric.routers = ReadRouters(reader);
  const ClusterSettings cluster = ReadClusterSettings(reader);
  fabric.link = cluster.link;
  reader.Read("hold_queue_bytes", fabric.hold_queue_bytes);
  reader.Read("route_retention", fabric.route_retention);
  reader.Read("fast_path.probe_interval", fabric.probe_interval);
  reader.Read("fast_path.probe_miss_count", fabric.probe_miss_count);
  reader.Read("fast_path.copy_ring_bytes", fabric.copy_ring_bytes);
  config.uplink = ReadDeviceLocation(reader, "uplink.");
  config.uplink_route = ReadUplinkSettings(reader);
  reader.Read("uplink.route_propagation", config.uplink_route_propagation);
  fabric.cluster_keys = ReadKeys(reader);
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(wire::ValidateRouters(fabric.routers));
  const auto self = std::ranges::find(fabric.routers, fabric.id, &wire::RouterAddress::id);
  if (self == fabric.routers.end()) {
    return MakeInvalidArgument("routers does not list this router, {}", config.node.name);
  }
  config.node.listen = self->endpoint;
  RETURN_IF_ERROR(fabric::ValidateSettings(fabric));
  config.node.shared = ListSharedSettings(fabric);
  return config;
}

}  // namespace shardnat::config
