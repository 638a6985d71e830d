#include "load/deployment/gateway_settings.h"

#include "base/status.h"
#include "config/router_config.h"

namespace shardnat::load {

std::vector<std::string> GetGatewaySettings(const Workload& workload) {
  const Timeouts& timeouts = workload.timeouts;
  std::vector<std::string> settings;
  const auto add_setting = [&](std::string_view key, Duration value) {
    settings.push_back(fmt::format("{}={}", key, FormatDuration(value)));
  };
  add_setting("timeouts.tcp_established", timeouts.tcp_established_idle);
  add_setting("timeouts.tcp_opening", timeouts.tcp_handshake_idle);
  add_setting("timeouts.tcp_closed", timeouts.tcp_closed_linger);
  add_setting("timeouts.udp", timeouts.udp_idle);
  add_setting("timeouts.answered_dns", timeouts.udp_idle);
  add_setting("timeouts.port_quarantine", timeouts.port_reuse_delay);
  add_setting("timeouts.port_quarantine_same_remote", timeouts.port_reuse_delay);
  // The quarantine must exceed twice the packet age, with a margin for clock drift.
  const Duration max_packet_age = timeouts.port_reuse_delay * 45 / 100;
  if (max_packet_age < wire::LinkSettings().max_packet_age) {
    add_setting("failover.max_packet_age", max_packet_age);
  }
  return settings;
}

absl::StatusOr<FabricAccess> LoadFabricAccess(const config::Source& router_config) {
  ASSIGN_OR_RETURN(const config::RouterConfig config, config::LoadRouterConfig(router_config));
  return FabricAccess{.routers = config.fabric.routers,
                      .cluster_keys = config.fabric.cluster_keys,
                      .link = config.fabric.link};
}

}  // namespace shardnat::load
