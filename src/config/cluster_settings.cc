#include "config/cluster_settings.h"

#include <algorithm>

#include "wire/frame.h"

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
  reader.Read("underlay.max_full_mesh_workers", link.max_full_mesh_worker_count);
  reader.Read("failover.shard_heartbeat_interval", link.shard_heartbeat.interval);
  reader.Read("failover.shard_heartbeat_misses", link.shard_heartbeat.miss_count);
  reader.Read("failover.host_heartbeat_interval", link.host_heartbeat.interval);
  reader.Read("failover.host_heartbeat_misses", link.host_heartbeat.miss_count);
  reader.Read("failover.replay_ring_bytes", link.replay_ring_bytes);
  reader.Read("failover.max_packet_age", link.max_packet_age);
}

// The last packet of a deposed owner must have left the fabric before its port is reused.
absl::Status ValidateQuarantine(const ClusterSettings& settings) {
  const Duration quarantine = settings.nat.port_quarantine;
  const Duration lease = settings.replication.lease;
  const Duration minimum = lease + settings.fence_grace + 2 * settings.link.max_packet_age;
  if (quarantine > minimum) return absl::OkStatus();
  return MakeInvalidArgument(
      "{} must exceed {}, which is failover.lease ({}) + failover.fence_grace ({}) + 2 x "
      "failover.max_packet_age ({}), or a port could be bound twice",
      FormatDuration(quarantine), FormatDuration(minimum), FormatDuration(lease),
      FormatDuration(settings.fence_grace), FormatDuration(settings.link.max_packet_age));
}

// Shrinks defaults so that they fit between a short lease and a short quarantine.
void FitDefaultsToQuarantine(ClusterSettings& settings) {
  constexpr Duration kMinFenceGrace = 25ms;
  constexpr Duration kMinPacketAge = 200ms;
  const Duration margin = settings.nat.port_quarantine - settings.replication.lease;
  settings.fence_grace = std::clamp(margin / 10, kMinFenceGrace, settings.fence_grace);
  settings.link.max_packet_age =
      std::clamp(margin * 4 / 10, kMinPacketAge, settings.link.max_packet_age);
  wire::HeartbeatSettings& heartbeat = settings.link.host_heartbeat;
  const Duration interval = std::min(heartbeat.interval, settings.link.max_packet_age / 8);
  heartbeat = {interval, static_cast<int>(heartbeat.GetTimeout() / interval)};
}

}  // namespace

ClusterSettings ReadClusterSettings(TomlReader& reader) {
  ClusterSettings settings = {ReadNatSettings(reader), ReadReplicationSettings(reader)};
  FitDefaultsToQuarantine(settings);
  reader.Read("failover.fence_grace", settings.fence_grace);
  ReadLinkSettings(reader, settings.link);
  settings.nat.tunnel_mtu = wire::GetTunnelMtu(settings.link.underlay_mtu);
  reader.CheckStatus("timeouts.port_quarantine", ValidateQuarantine(settings));
  return settings;
}

}  // namespace shardnat::config
