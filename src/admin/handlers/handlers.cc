#include "admin/handlers/handlers.h"

#include "admin/handlers/node_report.h"
#include "metrics/exposition.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

template <typename Node>
void AddCommonHandlers(Server& server, Node& node) {
  server.AddQueryHandler("/v1/status", [&node] { return BuildReport(node); });
  server.AddQueryHandler("/v1/keys", [&node]() -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(const json report, BuildReport(node));
    return report.at("key_ids");
  });
  server.AddTextHandler("/healthz", "text/plain", [&node]() -> absl::StatusOr<std::string> {
    RETURN_IF_ERROR(node.GetIoCounters().status());  // Fails if a worker hangs.
    return "ok\n";
  });
  server.AddTextHandler("/readyz", "text/plain", [&node]() -> absl::StatusOr<std::string> {
    ASSIGN_OR_RETURN(const json report, BuildReport(node));
    if (!report.at("ready").template get<bool>()) return absl::UnavailableError("not ready");
    return "ok\n";
  });
  server.AddTextHandler("/metrics", metrics::kContentType,
                        [&node]() -> absl::StatusOr<std::string> {
                          ASSIGN_OR_RETURN(const json report, BuildReport(node));
                          return metrics::FormatMetrics(report);
                        });
  server.AddCallHandler("/v1/reload", [&node](const json&) -> absl::StatusOr<json> {
    RETURN_IF_ERROR(node.Reload());
    return json::object();
  });
  AddEventHandler(server, node);
}

}  // namespace

void AddHandlers(Server& server, server::ShardServer& node) {
  AddCommonHandlers(server, node);
  const DiskReaders readers;
  AddFlowLogHandlers(server, node, readers);
  AddUsageHandlers(server, node, readers);
  AddSessionHandlers(server, node);
  AddAddressHandler(server, node);
  AddTenantHandlers(server, node);
}

void AddHandlers(Server& server, server::RouterServer& node) { AddCommonHandlers(server, node); }

void AddHandlers(Server& server, server::HostServer& node) {
  AddCommonHandlers(server, node);
  AddVmHandlers(server, node);
  server.AddQueryHandler("/v1/seen-slices", [&node]() -> absl::StatusOr<json> {
    json slices = json::object();
    RETURN_IF_ERROR(node.RunOnWorker(0, [&](host::HostAgent& agent, Time) {
      for (const auto& [prefix, id] : agent.maps().ListSeenSlices()) slices[ToString(prefix)] = id;
    }));
    return json{{"slices", std::move(slices)}};
  });
}

}  // namespace shardnat::admin
