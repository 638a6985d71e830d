#include "admin/handlers/handlers.h"
#include "admin/vm_device_json.h"
#include "os/polling.h"

namespace shardnat::admin {
namespace {

using nlohmann::json;

absl::StatusOr<json> ListVms(server::HostServer& node) {
  const std::vector<config::VmConfig> configs = node.ListVms();
  ASSIGN_OR_RETURN(const host::HostStatus status, node.GetAgentStatus());
  std::map<VmId, host::VmStatus> statuses;
  for (const host::VmStatus& vm : status.vms) statuses[vm.attachment.vm] = vm;
  json vms = json::array();
  for (const auto& [token, device] : configs) {
    host::AttachmentState state = host::AttachmentState::kPending;
    if (const auto vm = statuses.find(token.vm); vm != statuses.end()) {
      // They differ if the VM was attached between the two queries.
      const bool is_current = vm->second.attachment == static_cast<const wire::Attachment&>(token);
      state = is_current ? vm->second.state : host::AttachmentState::kPending;
      // Until the host has a map, a VM's packets take lookups, and later ones overtake them.
      if (state == host::AttachmentState::kAccepted && status.map_version == 0) {
        state = host::AttachmentState::kPending;
      }
    }
    vms.push_back(AddVmDevice(
        {{"attachment", tunnel::FormatToken(token)}, {"state", GetName(state)}}, device));
  }
  return vms;
}

// Returns {"state"} of `attachment`, which is "pending" if no shard has answered in a short time.
json WaitForAnswer(server::HostServer& node, const wire::Attachment& attachment) {
  constexpr Duration kTimeout = 100ms;  // It occupies one of the few threads of the admin API.
  host::AttachmentState state = host::AttachmentState::kPending;
  const auto read_state = [&](host::HostAgent& agent, Time) {
    for (const host::VmStatus& vm : agent.GetStatus().vms) {
      if (vm.attachment == attachment) state = vm.state;
    }
  };
  os::RetryWhileUnavailable(kTimeout, 1ms, [&] {
    RETURN_IF_ERROR(node.RunOnWorker(0, read_state));
    return state == host::AttachmentState::kPending ? absl::UnavailableError("") : absl::OkStatus();
  }).IgnoreError();
  return {{"state", GetName(state)}};
}

host::AttachmentKey ParseAttachmentKey(const json& body) {
  return host::MakeAttachmentKey(body.at("vm"), body.at("move_counter"));
}

void AddFlowTransferHandlers(Server& server, server::HostServer& node) {
  using host::HostAgent;
  const auto call_agent =
      [&node](const std::function<void(HostAgent&, Time)>& function) -> absl::StatusOr<json> {
    RETURN_IF_ERROR(node.RunOnWorker(0, function));
    return json::object();
  };
  server.AddCallHandler("/v1/vms/flows/export", [&node](const json& body) -> absl::StatusOr<json> {
    const host::AttachmentKey key = ParseAttachmentKey(body);
    host::ExportPage page;
    page.first_index = body.value("first_index", page.first_index);
    page.max_flow_count = body.value("max_flow_count", page.max_flow_count);
    host::ExportedFlows flows;
    RETURN_IF_ERROR(
        node.RunOnWorker(0, [&](HostAgent& agent, Time) { flows = agent.ExportFlows(key, page); }));
    return json{{"admitted_tuples", flows.admitted_tuples},
                {"connections", flows.connections},
                {"next_index", flows.next_index},
                {"mac_address", node.GetMacAddress(body.at("vm"))}};
  });
  server.AddCallHandler("/v1/vms/flows/start-import", [call_agent](const json& body) {
    const host::AttachmentKey key = ParseAttachmentKey(body);
    return call_agent([&](HostAgent& agent, Time now) { agent.StartImport(now, key); });
  });
  server.AddCallHandler("/v1/vms/flows/import", [&node](const json& body) -> absl::StatusOr<json> {
    const host::AttachmentKey key = ParseAttachmentKey(body);
    const host::ExportedFlows flows{
        body.value("admitted_tuples", std::vector<host::TaggedTuple>()),
        body.value("connections", std::vector<host::ExportedConnection>())};
    uint32_t dropped_count = 0;
    RETURN_IF_ERROR(node.RunOnWorker(0, [&](HostAgent& agent, Time now) {
      dropped_count = agent.ImportFlows(now, key, flows);
    }));
    return json{{"dropped_count", dropped_count}};
  });
  server.AddCallHandler("/v1/vms/flows/close", [call_agent](const json& body) {
    const host::AttachmentKey key = ParseAttachmentKey(body);
    return call_agent([&](HostAgent& agent, Time now) { agent.CloseFlows(now, key); });
  });
  server.AddCallHandler(
      "/v1/vms/flows/finish-import", [&node](const json& body) -> absl::StatusOr<json> {
        const host::AttachmentKey key = ParseAttachmentKey(body);
        bool was_importing = false;
        RETURN_IF_ERROR(node.RunOnWorker(
            0, [&](HostAgent& agent, Time) { was_importing = agent.FinishImport(key); }));
        node.SuggestMacAddress(body.at("vm"), body.value("mac_address", uint64_t{0}));
        if (!was_importing)
          return MakeFailedPrecondition("the agent has restarted, or the import has expired");
        return json::object();
      });
}

}  // namespace

void AddVmHandlers(Server& server, server::HostServer& node) {
  AddFlowTransferHandlers(server, node);
  server.AddQueryHandler("/v1/vms", [&node] { return ListVms(node); });
  server.AddQueryHandler("/v1/underlay", [&node]() -> absl::StatusOr<json> {
    return json{{"listen", ToString(node.GetUnderlayEndpoint())}};
  });
  server.AddQueryHandler("/v1/attachments", [&node]() -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(json vms, ListVms(node));
    return json{{"listen", ToString(node.GetUnderlayEndpoint())}, {"vms", std::move(vms)}};
  });
  server.AddCallHandler("/v1/vms/attach", [&node](const json& body) -> absl::StatusOr<json> {
    ASSIGN_OR_RETURN(const auto attachment,
                     tunnel::ParseToken(body.at("attachment").get<std::string>()));
    std::optional<tunnel::AttachmentToken> replaced;
    if (body.contains("replaces")) {
      ASSIGN_OR_RETURN(replaced, tunnel::ParseToken(body.at("replaces").get<std::string>()));
    }
    ASSIGN_OR_RETURN(const config::VmDeviceConfig device, ParseVmDevice(body));
    RETURN_IF_ERROR(node.AttachVm({attachment, device}, replaced));
    return body.value("wait", false) ? WaitForAnswer(node, attachment) : json::object();
  });
  server.AddCallHandler("/v1/vms/detach", [&node](const json& body) -> absl::StatusOr<json> {
    RETURN_IF_ERROR(node.DetachVm(body.at("vm"), body.value("max_move_counter", UINT32_MAX),
                                  body.value("delete_device", false)));
    return json::object();
  });
}

}  // namespace shardnat::admin
