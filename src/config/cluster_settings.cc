#include "config/cluster_settings.h"

#include <algorithm>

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
  reader.Read("ports.first", settings.first_port);
  reader.Read("ports.last", settings.last_port);
  reader.Read("ports.fair_share_alpha", settings.fair_share_alpha);
  reader.CheckStatus("timeouts and ports", nat::ValidateSettings(settings));
  return settings;
}

// A deposed owner must have stopped translating before its successor reuses one of its ports.
absl::Status ValidateQuarantine(const ClusterSettings& settings) {
  const Duration quarantine = settings.nat.port_quarantine;
  const Duration lease = settings.replication.lease;
  if (quarantine < lease + lease / 100) {
    return MakeInvalidArgument(
        "{} must exceed failover.lease ({}) by at least 1% for clock drift, or a port could be "
        "bound twice",
        FormatDuration(quarantine), FormatDuration(lease));
  }
  if (quarantine < 2 * settings.fence_grace) {
    return MakeInvalidArgument(
        "{} must be at least twice failover.fence_grace ({}), or a port could be bound twice",
        FormatDuration(quarantine), FormatDuration(settings.fence_grace));
  }
  return absl::OkStatus();
}

}  // namespace

ClusterSettings ReadClusterSettings(TomlReader& reader) {
  ClusterSettings settings = {ReadNatSettings(reader), ReadReplicationSettings(reader)};
  reader.Read("failover.fence_grace", settings.fence_grace);
  reader.CheckStatus("timeouts.port_quarantine", ValidateQuarantine(settings));
  return settings;
}

}  // namespace shardnat::config
