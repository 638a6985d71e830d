#include "admin/handlers/common_report.h"
#include "admin/handlers/node_report.h"

namespace shardnat::admin {

using nlohmann::json;

absl::StatusOr<json> BuildReport(server::HostServer& node) {
  std::vector<host::HostStatus> workers;
  RETURN_IF_ERROR(node.RunOnWorker(
      0, [&](host::HostAgent& core, Time) { workers.push_back(core.GetStatus()); }));
  ASSIGN_OR_RETURN(json report, BuildCommonReport(node, workers));
  const host::HostStatus& agent = workers.front();
  const std::vector<wire::LinkStatus>& routers = agent.links.links;
  const bool has_router =
      routers.empty() || std::ranges::any_of(routers, [](const wire::LinkStatus& router) {
        return router.state != wire::LinkState::kDown;
      });
  report.update({{"ready", agent.is_ready && has_router},
                 {"has_router", has_router},
                 {"map_version", agent.map_version},
                 {"cached_flow_count", agent.cached_flow_count},
                 {"vm_count", agent.vms.size()}});
  return report;
}

}  // namespace shardnat::admin
