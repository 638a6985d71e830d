// Answers attribution queries from a shard's flow log. See docs/flow-log.md.

#include <semaphore>

#include "absl/cleanup/cleanup.h"
#include "admin/handlers/handlers.h"
#include "base/status.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

// Leaves one of a listener's four handler threads to `status` while the disk blocks reads.
constexpr int kMaxReaderCount = 3;

json DescribeBinding(const flowlog::BindingRecord& binding) {
  const packet::FlowKey& flow = binding.flow;
  const auto format_time_of = [&](flowlog::EventKind kind) {
    return binding.kind == kind ? json(flowlog::FormatWallTime(binding.time)) : json();
  };
  return {{"tenant", flow.tenant},
          {"vm", binding.vm},
          {"protocol", GetName(flow.protocol)},
          {"inside_address", ToString(flow.inside.address)},
          {"inside_port", flow.inside.port},
          {"remote", flow.remote == Endpoint{} ? json() : json(ToString(flow.remote))},
          {"start_time", flowlog::FormatWallTime(binding.start_time)},
          {"end_time", format_time_of(flowlog::EventKind::kDeleted)},
          {"active_time", format_time_of(flowlog::EventKind::kActive)}};
}

}  // namespace

void AddWhoisHandler(Server& server, server::ShardServer& node) {
  const auto readers = std::make_shared<std::counting_semaphore<>>(kMaxReaderCount);
  server.AddCallHandler("/v1/whois", [&node, readers](const json& body) -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(const Endpoint endpoint, ParseEndpoint(body.at("public").get<std::string>()));
    ASSIGN_OR_RETURN(const auto period, flowlog::ParseWallTime(body.at("at").get<std::string>()));
    const Duration lease = node.GetConfig().core.replication.lease;
    if (!readers->try_acquire()) {
      return MakeError(absl::StatusCode::kResourceExhausted,
                       "{} earlier queries are still reading the flow log", kMaxReaderCount);
    }
    const absl::Cleanup release = [&] { readers->release(); };
    ASSIGN_OR_RETURN(const auto attribution,
                     node.GetFlowLog().FindAttribution(endpoint, period, lease));
    json reply = attribution.binding ? DescribeBinding(*attribution.binding) : json::object();
    reply["result"] = GetName(attribution.verdict);
    return reply;
  });
}

}  // namespace shardnat::admin
