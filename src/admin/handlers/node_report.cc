#include "admin/handlers/node_report.h"

#include "admin/handlers/common_report.h"
#include "admin/json.h"
#include "os/clock.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

template <typename Core, typename Config,
          typename Status = decltype(std::declval<Core>().GetStatus())>
absl::StatusOr<std::vector<Status>> GetWorkerStatuses(server::CoreServer<Core, Config>& node) {
  std::vector<Status> statuses(node.GetWorkerCount());
  for (int index = 0; index < node.GetWorkerCount(); ++index) {
    RETURN_IF_ERROR(
        node.RunOnWorker(index, [&](Core& core, Time) { statuses[index] = core.GetStatus(); }));
  }
  return statuses;
}

}  // namespace

absl::StatusOr<json> BuildReport(server::RouterServer& node) {
  using router::RouterStatus;
  ASSIGN_OR_RETURN(const std::vector<RouterStatus> workers, GetWorkerStatuses(node));
  ASSIGN_OR_RETURN(json report, BuildCommonReport(node, workers));
  json routes = json::array();
  int routed_slice_count = 0;
  for (const router::RouteStatus& route : workers.front().routes) {
    routed_slice_count += route.owner.has_value() ? 1 : 0;
    routes.push_back({{"prefix", ToString(route.prefix)},
                      {"epoch", route.epoch},
                      {"owner", ToStringOrNull(route.owner)},
                      {"backup", ToStringOrNull(route.backup)},
                      {"next_hop", ToStringOrNull(route.next_hop)},
                      {"next_hop_age_s", ToSeconds(os::ReadClock() - route.next_hop_change_time)}});
  }
  json blocked_destinations = json::array();
  for (const Ipv4Prefix prefix : workers.front().blocked_destinations) {
    blocked_destinations.push_back(ToString(prefix));
  }
  const auto get_total = [&](size_t RouterStatus::*count) -> size_t {
    return workers.front().is_full_mesh ? workers.front().*count : GetSum(workers, count);
  };
  const config::RouterConfig& config = node.GetConfig();
  const Duration route_propagation =
      config.uplink.name.empty() ? 0s : config.uplink_route_propagation;
  const bool has_uplink = std::ranges::all_of(workers, &RouterStatus::has_uplink);
  json uplink_problem;
  if (const absl::Status status = node.GetUplinkStatus(); !has_uplink && !status.ok()) {
    uplink_problem = std::string(status.message());
  }
  report.update({{"map_version", GetMinimum(workers, &RouterStatus::map_version)},
                 {"route_propagation_s", ToSeconds(route_propagation)},
                 {"routes_pending", node.GetExportDuration() < route_propagation},
                 {"has_uplink", has_uplink},
                 {"uplink_problem", std::move(uplink_problem)},
                 {"impaired", std::ranges::any_of(workers, &RouterStatus::is_impaired)},
                 {"host_count", get_total(&RouterStatus::host_count)},
                 {"stale_host_count", get_total(&RouterStatus::stale_host_count)},
                 {"vm_count", get_total(&RouterStatus::attached_vm_count)},
                 {"blocked_destinations", std::move(blocked_destinations)},
                 {"routed_slice_count", routed_slice_count},
                 {"routes", std::move(routes)}});
  return report;
}

absl::StatusOr<json> BuildReport(server::HostServer& node) {
  ASSIGN_OR_RETURN(const std::vector<host::HostStatus> workers, GetWorkerStatuses(node));
  ASSIGN_OR_RETURN(json report, BuildCommonReport(node, workers));
  const host::HostStatus& agent = workers.front();
  report.update({{"map_version", agent.map_version},
                 {"cached_flow_count", agent.cached_flow_count},
                 {"vm_count", agent.vms.size()}});
  return report;
}

absl::StatusOr<json> BuildReport(server::UpstreamServer& node) {
  ASSIGN_OR_RETURN(const std::vector<upstream::UpstreamStatus> workers, GetWorkerStatuses(node));
  return BuildCommonReport(node, workers);
}

}  // namespace shardnat::admin
