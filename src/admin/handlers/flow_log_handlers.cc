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
        reply["result"] = GetName(attribution.verdict);
        return reply;
      }));
  server.AddCallHandler(
      "/v1/history", readers.LimitHandler([&node](const json& body) -> absl::StatusOr<json> {
        ASSIGN_OR_RETURN(const flowlog::HistoryScan scan,
                         node.GetFlowLog().ScanHistory(flowlog::ParseHistoryRequest(body)));
        return ToJson(scan);
      }));
}

}  // namespace shardnat::admin
