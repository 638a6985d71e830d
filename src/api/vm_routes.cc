// /v1/vms: the VMs that have a record in etcd.

#include "admin/vm_device_json.h"
#include "api/backend.h"
#include "api/paging.h"
#include "operations/vm_attach.h"

namespace shardnat::api {
namespace {

using store::VmRecord;

// A caller that schedules VMs needs a quick refusal from a silent host, and can repeat the request.
constexpr Duration kAttachHostTimeout = 1s;

nlohmann::json DescribeVm(const VmRecord& record) {
  return {{"id", record.id},
          {"tenant", record.tenant},
          {"address", ToString(record.inside_address)},
          {"host", ToString(record.host)}};
}

const VmRecord* FindAttachedVm(const store::ClusterState& state, VmId vm) {
  const VmRecord* record = FindVmRecord(state.vms, vm);
  return record == nullptr || record->is_detached ? nullptr : record;
}

absl::StatusOr<Reply> HandleListVms(const Call& call) {
  const auto tenant = call.Find<TenantId>("tenant");
  std::optional<HostId> host;
  RETURN_IF_ERROR(call.Parse("host", ParseHostId, host));
  std::vector<VmId> ids;
  VisitAttachedVms(call.state, [&](const VmRecord& record) {
    if ((!tenant || record.tenant == tenant) && (!host || record.host == host))
      ids.push_back(record.id);
  });
  return MakePage(call, "vms", std::move(ids),
                  [&](VmId id) { return DescribeVm(*FindVmRecord(call.state.vms, id)); });
}

absl::StatusOr<Reply> HandleGetVm(const Call& call) {
  const auto id = call.arguments.at("id").get<VmId>();
  const auto tenant = call.Find<TenantId>("tenant");
  const VmRecord* record = FindAttachedVm(call.state, id);
  if (record != nullptr && (!tenant || record->tenant == tenant)) return Reply{DescribeVm(*record)};
  return MakeError(absl::StatusCode::kNotFound, "VM {} is not attached", ToNumber(id));
}

absl::StatusOr<Reply> HandlePutVm(const Call& call) {
  config::VmConfig vm{{{call.arguments.at("id"), call.arguments.at("tenant")}}};
  const wire::Attachment& attachment = vm.attachment;
  RETURN_IF_ERROR(call.Parse("address", ParseIpv4Address, vm.attachment.inside_address));
  RETURN_IF_ERROR(call.Parse("host", ParseHostId, vm.attachment.host));
  ASSIGN_OR_RETURN(vm.device, admin::ParseVmDevice(call.arguments));
  if (!call.backend.GetClient().IsKnownNode(ToString(attachment.host))) {
    return MakeInvalidArgument("host: {} has not registered, and operator.toml does not list it",
                               ToString(attachment.host));
  }
  const absl::StatusOr<bool> is_new = AttachVm(
      call.backend.GetClient(), vm, {.host_timeout = kAttachHostTimeout, .may_move = true});
  // What the host cannot find, such as the namespace, is an argument.
  if (absl::IsNotFound(is_new.status()))
    return absl::InvalidArgumentError(is_new.status().message());
  RETURN_IF_ERROR(is_new.status());
  return Reply{DescribeVm(operations::MakeVmRecord(vm.attachment)), *is_new};
}

absl::StatusOr<Reply> HandleDeleteVm(const Call& call) {
  const auto id = call.arguments.at("id").get<VmId>();
  const absl::Status status =
      DetachVm(call.backend.GetClient(), id,
               {.is_forced = call.arguments.value("force", false), .may_search_hosts = false})
          .status();
  if (!absl::IsNotFound(status)) RETURN_IF_ERROR(status);
  return Reply{};
}

}  // namespace

std::vector<Route> ListVmRoutes() {
  const Field id = {"id", Type::kInteger, "The VM's number, which no other VM may ever use."};
  const Field tenant = MakeTenantField("tenant", "The tenant's number.");
  const Field address = {"address", Type::kString,
                         "The VM's IPv4 address, unique within its tenant."};
  const Field host = {"host", Type::kString, "Such as host-0."};
  static const Schema kVm = {"Vm", {id, tenant, address, host}};
  static const Schema kPage = MakePageSchema("vms", kVm);
  static const Schema kAttachment = {
      "Attachment",
      {tenant,
       address,
       host,
       {"tap", Type::kString, "The hypervisor's TAP or veth device, which must exist.",
        Presence::kOptional},
       {"local_prefixes", Type::kStrings,
        "With tap: the destinations that go on to the host's own switch.", Presence::kOptional},
       {"device", Type::kString,
        "Instead of tap: a TUN device, which the host agent creates if it is missing.",
        Presence::kOptional},
       {"network_namespace", Type::kString,
        "The TUN device's namespace on the host, such as /run/netns/NAME.", Presence::kOptional}}};
  return {
      {.method = "GET",
       .path = "/v1/vms",
       .name = "listVms",
       .summary = "List the attached VMs",
       .scope = "vms:read",
       .allows_tenants = true,
       .parameters = AddPagingParameters(
           {MakeTenantFilter(), {"host", Type::kString, "Only this host's.", Presence::kOptional}}),
       .response = &kPage,
       .handle = HandleListVms},
      {.method = "GET",
       .path = "/v1/vms/{id}",
       .name = "getVm",
       .summary = "Show an attached VM",
       .scope = "vms:read",
       .allows_tenants = true,
       .parameters = {id, MakeTenantFilter()},
       .response = &kVm,
       .handle = HandleGetVm},
      {.method = "PUT",
       .path = "/v1/vms/{id}",
       .name = "putVm",
       .summary = "Attach a VM, or move it with its connections; returns once it has egress",
       .scope = "vms:write",
       .may_create = true,
       .parameters = {id},
       .body = &kAttachment,
       .response = &kVm,
       .handle = HandlePutVm},
      {.method = "DELETE",
       .path = "/v1/vms/{id}",
       .name = "deleteVm",
       .summary = "Detach a VM if it is attached, end its sessions and free its address",
       .scope = "vms:write",
       .parameters = {id,
                      {"force", Type::kBoolean, "Also if its host does not answer.",
                       Presence::kOptional}},
       .handle = HandleDeleteVm},
  };
}

}  // namespace shardnat::api
