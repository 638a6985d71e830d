#include "config/router_config.h"

#include "config/cluster_settings.h"
#include "config/destination_settings.h"
#include "config/fabric_keys.h"

namespace shardnat::config {
namespace {

std::optional<XdpSettings> ReadXdpSettings(TomlReader& reader, const std::string& table) {
  const std::string interface_key = table + ".interface";
  const std::string gateway_key = table + ".gateway";
  XdpSettings settings;
  reader.Read(interface_key, settings.interface, ParseInterfaceName);
  reader.Read(gateway_key, settings.gateway, ParseIpv4Address);
  if (!reader.HasKey(interface_key) && !reader.HasKey(gateway_key)) return std::nullopt;
  reader.Require(interface_key);
  reader.Require(gateway_key);
  return settings;
}

absl::Status ValidateXdpUplink(const RouterConfig& config) {
  if (!config.xdp_uplink) return absl::OkStatus();
  if (config.uplink.name.empty() || !config.uplink.network_namespace.empty()) {
    return MakeInvalidArgument("xdp.uplink needs uplink.device, without uplink.network_namespace");
  }
  if (config.xdp_underlay && config.xdp_underlay->interface == config.xdp_uplink->interface) {
    return MakeInvalidArgument("xdp.underlay and xdp.uplink cannot share interface {}",
                               config.xdp_uplink->interface);
  }
  return absl::OkStatus();
}

absl::Status ValidateRoutedRouter(const RouterConfig& config) {
  if (config.node.worker_count != 1) {
    return MakeInvalidArgument(
        "routers.workers is {}, expected 1: XDP forwards on every receive queue",
        config.node.worker_count);
  }
  if (config.xdp_underlay || config.xdp_uplink) {
    return MakeInvalidArgument("xdp.underlay and xdp.uplink do not apply to the routed data path");
  }
  if (config.data_path.uses_xdp && !config.uplink.network_namespace.empty()) {
    return MakeInvalidArgument("uplink.network_namespace needs fast_path.xdp = false");
  }
  return fabric::ValidateSettings(config.fabric);
}

}  // namespace

absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load(source));
  RouterConfig config = {.node = ReadNodeSettings(reader)};
  router::RouterConfig& core = config.core;
  reader.Read(reader.Require("id"), core.id, ParseRouterId);
  core.routers = ReadRouters(reader);
  const ClusterSettings cluster = ReadClusterSettings(reader);
  core.link = cluster.link;
  core.fence_grace = cluster.fence_grace;
  core.blocked_destinations = ReadBlockedDestinations(reader);
  reader.Read("hold_queue_bytes", core.hold_queue_bytes);
  reader.Read("payload_store_bytes", core.payload_store_bytes);
  reader.Read("route_retention", core.route_retention);
  reader.Read("route_delay", core.route_delay);
  config.uplink = ReadDeviceLocation(reader, "uplink.");
  reader.Read("uplink.interface", config.uplink_interface, ParseInterfaceName);
  reader.Read("uplink.lookup_address", config.uplink_lookup_address, ParseIpv4Address);
  reader.Read("uplink.route_propagation", config.uplink_route_propagation);
  config.xdp_underlay = ReadXdpSettings(reader, "xdp.underlay");
  config.xdp_uplink = ReadXdpSettings(reader, "xdp.uplink");
  core.cluster_keys = ReadKeys(reader);
  config.data_path = cluster.data_path;
  config.fabric = {.id = core.id,
                   .cluster_keys = core.cluster_keys,
                   .link = core.link,
                   .route_retention = core.route_retention,
                   .hold_queue_bytes = core.hold_queue_bytes};
  ReadFabricKeys(reader, config.fabric);
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(router::ValidateRouterConfig(core));
  RETURN_IF_ERROR(ValidateXdpUplink(config));

  config.node.name = ToString(core.id);
  for (const wire::RouterAddress& router : core.routers) {
    if (router.id != core.id) continue;
    config.node.listen = router.endpoint;
    config.node.worker_count = router.worker_count;
  }
  if (config.data_path.is_routed) RETURN_IF_ERROR(ValidateRoutedRouter(config));
  return config;
}

}  // namespace shardnat::config
