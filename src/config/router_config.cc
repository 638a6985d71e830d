#include "config/router_config.h"

#include "config/cluster_settings.h"

namespace shardnat::config {

absl::StatusOr<RouterConfig> LoadRouterConfig(const Source& source) {
  ASSIGN_OR_RETURN(TomlReader reader, TomlReader::Load(source));
  RouterConfig config = {.node = ReadNodeSettings(reader)};
  router::RouterConfig& core = config.core;
  reader.Read(reader.Require("id"), core.id, ParseRouterId);
  core.routers = ReadRouters(reader);
  core.link = ReadLinkSettings(reader);
  reader.ReadArray("blocked_destinations", core.blocked_destinations, ParseIpv4Prefix);
  reader.Read("hold_queue_bytes", core.hold_queue_bytes);
  core.fence_grace = ReadClusterSettings(reader).fence_grace;
  config.uplink = ReadDeviceLocation(reader, "uplink.");
  core.cluster_keys = ReadKeys(reader);
  RETURN_IF_ERROR(reader.Finish());
  RETURN_IF_ERROR(router::ValidateRouterConfig(core));

  config.node.name = ToString(core.id);
  for (const wire::RouterAddress& router : core.routers) {
    if (router.id != core.id) continue;
    config.node.listen = router.endpoint;
    config.node.worker_count = router.worker_count;
  }
  return config;
}

}  // namespace shardnat::config
