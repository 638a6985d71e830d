#include "config/shared_settings.h"

#include <fmt/format.h>

#include <set>

namespace shardnat::config {
namespace {

SharedSettings ListFabricSettings(const wire::LinkSettings& link,
                                  const std::vector<wire::RouterAddress>& routers,
                                  const std::optional<tunnel::SliceAddresses>& addresses) {
  std::set<std::string> router_names;
  for (const wire::RouterAddress& router : routers) router_names.insert(ToString(router.id));
  SharedSettings settings = {
      {"underlay.mtu", fmt::to_string(link.underlay_mtu)},
      {"failover.max_packet_age", FormatDuration(link.max_packet_age)},
      {"failover.link_health_period", FormatDuration(link.health_period)},
      {"routers", fmt::format("[{}]", fmt::join(router_names, ", "))},
      {"bgp.tunnel_prefix", addresses ? ToString(addresses->prefix) : "none"}};
  if (addresses) settings["bgp.tunnel_port"] = fmt::to_string(addresses->port);
  return settings;
}

void AddHeartbeatSettings(const wire::HeartbeatSettings& heartbeat, SharedSettings& settings) {
  settings["failover.shard_heartbeat_interval"] = FormatDuration(heartbeat.interval);
  settings["failover.shard_heartbeat_misses"] = fmt::to_string(heartbeat.miss_count);
}

}  // namespace

SharedSettings ListSharedSettings(const shard::ShardConfig& config) {
  const nat::Settings& nat = config.slice.nat;
  const replication::Settings& failover = config.replication;
  SharedSettings settings = ListFabricSettings(config.link, config.routers, config.slice_addresses);
  AddHeartbeatSettings(config.link.shard_heartbeat, settings);
  settings.insert(
      {{"timeouts.tcp_established", FormatDuration(nat.timeouts.tcp_established)},
       {"timeouts.tcp_opening", FormatDuration(nat.timeouts.tcp_opening)},
       {"timeouts.tcp_closed", FormatDuration(nat.timeouts.tcp_closed)},
       {"timeouts.udp", FormatDuration(nat.timeouts.udp)},
       {"timeouts.answered_dns", FormatDuration(nat.timeouts.answered_dns)},
       {"timeouts.icmp", FormatDuration(nat.timeouts.icmp)},
       {"timeouts.port_quarantine", FormatDuration(nat.port_quarantine)},
       {"timeouts.port_quarantine_same_remote", FormatDuration(nat.port_quarantine_same_remote)},
       {"timeouts.outage_extension", FormatDuration(nat.outage_extension)},
       {"ports.first", fmt::to_string(nat.first_port)},
       {"ports.last", fmt::to_string(nat.last_port)},
       {"ports.fair_share_alpha", fmt::to_string(nat.fair_share_alpha)},
       {"failover.lease", FormatDuration(failover.lease)},
       {"failover.ack_timeout", FormatDuration(failover.ack_timeout)},
       {"failover.hold_down", FormatDuration(failover.hold_down)},
       {"failover.max_hold_down", FormatDuration(failover.max_hold_down)},
       {"failover.spread_buddies", fmt::to_string(failover.spread_buddies)}});
  if (config.slice_addresses) {
    settings["bgp.route_propagation"] = FormatDuration(failover.relay_period);
  }
  return settings;
}

SharedSettings ListSharedSettings(const fabric::Settings& config) {
  SharedSettings settings = ListFabricSettings(config.link, config.routers, std::nullopt);
  AddHeartbeatSettings(config.link.shard_heartbeat, settings);
  return settings;
}

SharedSettings ListSharedSettings(const host::HostConfig& config) {
  return ListFabricSettings(config.link, config.routers, config.slice_addresses);
}

}  // namespace shardnat::config
