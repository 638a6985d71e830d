#include "config/cluster_settings.h"

namespace shardnat::config {
namespace {

replication::Settings ReadReplicationSettings(TomlReader& reader) {
  replication::Settings settings;
  reader.Read("failover.lease", settings.lease);
  reader.Read("failover.hold_down", settings.hold_down);
  reader.Read("failover.max_hold_down", settings.max_hold_down);
  reader.Read("failover.spread_buddies", settings.spread_buddies);
  reader.Read("failover.ack_timeout", settings.ack_timeout);
  reader.CheckStatus("failover", replication::ValidateSettings(settings));
  return settings;
}

}  // namespace

ClusterSettings ReadClusterSettings(TomlReader& reader) {
  ClusterSettings settings = {.replication = ReadReplicationSettings(reader)};
  reader.Read("failover.fence_grace", settings.fence_grace);
  return settings;
}

}  // namespace shardnat::config
