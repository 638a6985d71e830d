#include "admin/handlers/common_report.h"
#include "admin/handlers/node_report.h"
#include "admin/json.h"
#include "os/clock.h"

namespace shardnat::admin {

using nlohmann::json;

absl::StatusOr<json> BuildReport(server::RouterServer& node) {
  std::vector<fabric::RouterStatus> workers;
  RETURN_IF_ERROR(node.RunOnWorker(
      0, [&](fabric::Router& core, Time) { workers.push_back(core.GetStatus()); }));
  ASSIGN_OR_RETURN(json report, BuildCommonReport(node, workers));
  const fabric::RouterStatus& status = workers.front();
  json routes = json::array();
  int routed_slice_count = 0;
  for (const fabric::RouteStatus& route : status.routes) {
    routed_slice_count += route.owner.has_value() && route.owner == route.next_hop ? 1 : 0;
    routes.push_back({{"prefix", ToString(route.prefix)},
                      {"epoch", route.epoch},
                      {"owner", ToStringOrNull(route.owner)},
                      {"backup", ToStringOrNull(route.backup)},
                      {"next_hop", ToStringOrNull(route.next_hop)},
                      {"next_hop_age_s", ToSeconds(os::ReadClock() - route.next_hop_change_time)}});
  }
  json next_hops = json::array();
  for (const auto& [identity, health] : status.next_hops) {
    next_hops.push_back({{"node", identity.name},
                         {"up", health != tunnel::PathHealth::kDown},
                         {"degraded", health == tunnel::PathHealth::kDegraded}});
  }
  const config::RouterConfig& config = node.GetConfig();
  const bool has_device = !config.uplink.name.empty();
  const absl::Status uplink_status =
      has_device ? node.GetUplinkStatus() : MakeFailedPrecondition("uplink.device is not set");
  report.update(
      {{"map_version", status.map_version},
       {"route_propagation_s", has_device ? ToSeconds(config.uplink_route_propagation) : 0.0},
       {"routes_pending", node.HasPendingRoutes()},
       {"impaired", status.is_impaired},
       {"has_uplink", uplink_status.ok()},
       {"uplink_problem", uplink_status.ok() ? json() : json(std::string(uplink_status.message()))},
       {"xdp", config.uses_xdp},
       {"routed_slice_count", routed_slice_count},
       {"routes", std::move(routes)},
       {"next_hops", std::move(next_hops)}});
  return report;
}

}  // namespace shardnat::admin
