#include "admin/handlers/handlers.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

absl::StatusOr<json> ListVms(server::HostServer& node) {
  std::map<VmId, config::VmConfig> configs;
  for (const config::VmConfig& vm : node.ListVms()) configs[vm.attachment.vm] = vm;
  host::HostStatus status;
  RETURN_IF_ERROR(
      node.RunOnWorker(0, [&](host::HostAgent& agent, Time) { status = agent.GetStatus(); }));
  json vms = json::array();
  for (const auto& [attachment, state] : status.vms) {
    const auto& [token, device] = configs[attachment.vm];
    // They differ if the VM was attached between the two queries.
    const bool is_current = attachment == static_cast<const wire::Attachment&>(token);
    vms.push_back({{"attachment",
                    tunnel::FormatToken(is_current ? token : tunnel::AttachmentToken{attachment})},
                   {"state", GetName(state)},
                   {"device", device.name},
                   {"network_namespace", device.network_namespace}});
  }
  return vms;
}

}  // namespace

void AddVmHandlers(Server& server, server::HostServer& node) {
  server.AddQueryHandler("/v1/vms", [&node] { return ListVms(node); });
  server.AddQueryHandler("/v1/underlay", [&node]() -> absl::StatusOr<json> {
    return json{{"listen", ToString(node.GetUnderlayEndpoint())}};
  });
  server.AddCallHandler("/v1/vms/attach", [&node](const json& body) -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(const auto attachment,
                     tunnel::ParseToken(body.at("attachment").get<std::string>()));
    RETURN_IF_ERROR(
        node.AttachVm({attachment, {body.at("device"), body.value("network_namespace", "")}}));
    return json::object();
  });
  server.AddCallHandler("/v1/vms/detach", [&node](const json& body) -> absl::StatusOr<json> {
    RETURN_IF_ERROR(node.DetachVm(body.at("vm")));
    return json::object();
  });
}

}  // namespace shardnat::admin
