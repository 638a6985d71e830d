#include "config/cluster_settings.h"

#include <algorithm>

#include "config/timing_rules.h"
#include "wire/frame.h"

namespace shardnat::config {
namespace {

replication::Settings ReadReplicationSettings(TomlReader& reader) {
  replication::Settings settings;
  reader.Read("failover.lease", settings.lease);
  reader.Read("failover.hold_down", settings.hold_down);
  reader.Read("failover.max_hold_down", settings.max_hold_down);
  reader.Read("failover.spread_buddies", settings.spread_buddies);
  reader.Read("failover.admit_during_snapshot", settings.admit_during_snapshot);
  reader.Read("failover.ack_timeout", settings.ack_timeout);
  reader.CheckStatus("failover", replication::ValidateSettings(settings));
  return settings;
}

nat::Settings ReadNatSettings(TomlReader& reader) {
  nat::Settings settings;
  reader.Read("timeouts.tcp_established", settings.timeouts.tcp_established);
  reader.Read("timeouts.tcp_opening", settings.timeouts.tcp_opening);
  reader.Read("timeouts.tcp_closed", settings.timeouts.tcp_closed);
  reader.Read("timeouts.udp", settings.timeouts.udp);
  reader.Read("timeouts.answered_dns", settings.timeouts.answered_dns);
  reader.Read("timeouts.icmp", settings.timeouts.icmp);
  reader.Read("timeouts.port_quarantine", settings.port_quarantine);
  // Raising only the general quarantine is safe, so the default follows it.
  settings.port_quarantine_same_remote =
      std::max(settings.port_quarantine_same_remote, settings.port_quarantine);
  reader.Read("timeouts.port_quarantine_same_remote", settings.port_quarantine_same_remote);
  reader.Read("timeouts.outage_extension", settings.outage_extension);
  reader.Read("ports.first", settings.first_port);
  reader.Read("ports.last", settings.last_port);
  reader.Read("ports.fair_share_alpha", settings.fair_share_alpha);
  reader.CheckStatus("timeouts and ports", nat::ValidateSettings(settings));
  return settings;
}

void ReadLinkSettings(TomlReader& reader, wire::LinkSettings& link) {
  reader.Read("underlay.mtu", link.underlay_mtu);
  reader.Read("failover.shard_heartbeat_interval", link.shard_heartbeat.interval);
  reader.Read("failover.shard_heartbeat_misses", link.shard_heartbeat.miss_count);
  reader.Read("failover.replay_ring_bytes", link.replay_ring_bytes);
  reader.Read("failover.max_packet_age", link.max_packet_age);
  reader.Read("failover.link_health_period", link.health_period);
}

}  // namespace

ClusterSettings ReadClusterSettings(TomlReader& reader) {
  ClusterSettings settings = {ReadNatSettings(reader), ReadReplicationSettings(reader)};
  ReadLinkSettings(reader, settings.link);
  if (reader.HasKey("fast_path.xdp")) {
    reader.CheckStatus("fast_path.xdp",
                       MakeInvalidArgument("remove this key: shards and routers always use XDP, in "
                                           "the kernel's generic mode if the driver has none"));
  }
  settings.nat.tunnel_mtu = wire::GetTunnelMtu(settings.link.underlay_mtu);
  reader.CheckStatus("timing", CheckTimingRules(settings));
  return settings;
}

}  // namespace shardnat::config
