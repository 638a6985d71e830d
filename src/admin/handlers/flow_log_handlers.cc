// Answers queries from a shard's flow log. See docs/flow-log.md.

#include "admin/handlers/handlers.h"
#include "base/status.h"
#include "flowlog/history_codec.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

json DescribeBinding(const flowlog::BindingRecord& binding) {
  const packet::FlowKey& flow = binding.flow;
  const auto format_time_if = [&](bool is_known) {
    return is_known ? json(flowlog::FormatWallTime(binding.time)) : json();
  };
  return {{"tenant", flow.tenant},
          {"vm", binding.vm},
          {"protocol", GetName(flow.protocol)},
          {"inside_address", ToString(flow.inside.address)},
          {"inside_port", flow.inside.port},
          {"remote", flow.remote == Endpoint{} ? json() : json(ToString(flow.remote))},
          {"start_time", flowlog::FormatWallTime(binding.start_time)},
          {"end_time", format_time_if(IsSessionEnd(binding.kind))},
          {"end_reason", GetName(binding.end_reason)},
          {"active_time", format_time_if(binding.kind == flowlog::EventKind::kActive)}};
}

// Returns none if the worker does not answer.
std::map<std::string, flowlog::WallTime> ListRemovalTimes(server::ShardServer& node) {
  store::ClusterStatePointer state;
  const absl::Status status = node.RunOnWorker(
      0, [&](shard::ShardWorker& worker, Time) { state = worker.GetClusterState(); });
  if (!status.ok()) return {};
  return flowlog::ListRemovalTimes(*state);
}

}  // namespace

void AddFlowLogHandlers(Server& server, server::ShardServer& node, const DiskReaders& readers) {
  server.AddCallHandler(
      "/v1/whois", readers.LimitHandler([&node](const json& body) -> absl::StatusOr<json> {
        ASSIGN_OR_RETURN(const Endpoint endpoint,
                         ParseEndpoint(body.at("public").get<std::string>()));
        ASSIGN_OR_RETURN(const auto period,
                         flowlog::ParseWallTime(body.at("at").get<std::string>()));
        const Duration timeout = node.GetConfig().core.replication.GetConfirmationTimeout();
        ASSIGN_OR_RETURN(const auto attribution,
                         node.GetFlowLog().FindAttribution(endpoint, period, timeout));
        json reply = attribution.binding ? DescribeBinding(*attribution.binding) : json::object();
        if (attribution.is_confirmed) reply["is_confirmed"] = true;
        if (attribution.nearby_end) reply["nearby_end"] = DescribeBinding(*attribution.nearby_end);
        reply["result"] = GetName(attribution.verdict);
        return reply;
      }));
  server.AddCallHandler(
      "/v1/history", readers.LimitHandler([&node](const json& body) -> absl::StatusOr<json> {
        ASSIGN_OR_RETURN(flowlog::HistoryScan scan,
                         node.GetFlowLog().ScanHistory(flowlog::ParseHistoryRequest(body)));
        scan.removal_times = ListRemovalTimes(node);
        return ToJson(scan);
      }));
}

}  // namespace shardnat::admin
