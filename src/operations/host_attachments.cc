#include "operations/host_attachments.h"

#include "admin/vm_device_json.h"
#include "base/status.h"
#include "operations/vm_recorder.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

using host::AttachmentState;

constexpr Duration kAcceptTimeout = 20s;
constexpr Duration kHostListingTimeout = 2s;
constexpr Duration kAttachmentPollInterval = 10ms;

absl::StatusOr<std::vector<AttachedVm>> ParseVms(const absl::StatusOr<nlohmann::json>& reply) {
  RETURN_IF_ERROR(reply.status());
  std::vector<AttachedVm> vms;
  for (const nlohmann::json& entry : *reply) {
    ASSIGN_OR_RETURN(const auto attachment, tunnel::ParseToken(entry.value("attachment", "")));
    ASSIGN_OR_RETURN(const config::VmDeviceConfig device, admin::ParseVmDevice(entry));
    vms.push_back({{attachment, device}, entry.value("state", "")});
  }
  return vms;
}

absl::Status CheckAcceptance(OperatorClient& client, const wire::Attachment& attachment) {
  const std::string host = ToString(attachment.host);
  const uint64_t id = ToNumber(attachment.vm);
  ASSIGN_OR_RETURN(auto vms, FetchHostVms(client, attachment.host));
  const absl::StatusOr<AttachedVm> vm = VmList{std::move(vms)}.FindVm(attachment.vm);
  if (!vm.ok() || vm->HasState(AttachmentState::kRejected)) {
    return MakeError(absl::StatusCode::kAborted,
                     "a detach or a newer attachment supersedes that of VM {} to {}", id, host);
  }
  if (vm->HasState(AttachmentState::kAccepted)) return absl::OkStatus();
  if (vm->HasState(AttachmentState::kNeedsRefresh)) {
    return MakeFailedPrecondition(
        "the key_file of {} lacks the key that is derived from the newest cluster key, so it "
        "cannot use the attachment of VM {}",
        host, id);
  }
  return MakeError(absl::StatusCode::kUnavailable,
                   "{} has VM {}, but the gateway has not accepted it", host, id);
}

absl::StatusOr<Endpoint> ParseHostEndpoint(OperatorClient& client, HostId host,
                                           const nlohmann::json& reply) {
  ASSIGN_OR_RETURN(const Endpoint endpoint, ParseEndpoint(reply.value("listen", "")));
  RETURN_IF_ERROR(client.CheckTunnelAddress(ToString(host), endpoint.address));
  return endpoint;
}

admin::Request MakeAttachRequest(const config::VmConfig& vm,
                                 const tunnel::AttachmentToken* replaced) {
  nlohmann::json body =
      admin::AddVmDevice({{"attachment", tunnel::FormatToken(vm.attachment)}}, vm.device);
  if (replaced != nullptr) body["replaces"] = tunnel::FormatToken(*replaced);
  return {"/v1/vms/attach", body};
}

}  // namespace

bool AttachedVm::IsSuperseded(const store::VmRecord* record) const {
  return HasState(AttachmentState::kRejected) ||
         (record != nullptr && record->Supersedes(MakeVmRecord(config.attachment)));
}

absl::StatusOr<AttachedVm> VmList::FindVm(VmId vm) const {
  const AttachedVm* newest = nullptr;
  for (const AttachedVm& entry : vms) {
    const tunnel::AttachmentToken& token = entry.config.attachment;
    if (token.vm == vm && (newest == nullptr || MakeVmRecord(token).Supersedes(
                                                    MakeVmRecord(newest->config.attachment)))) {
      newest = &entry;
    }
  }
  if (newest != nullptr) return *newest;
  return MakeError(absl::StatusCode::kNotFound, "no reachable host has VM {}", ToNumber(vm));
}

absl::StatusOr<std::vector<AttachedVm>> FetchHostVms(OperatorClient& client, HostId host) {
  return ParseVms(client.CallNode(ToString(host), {"/v1/vms"}));
}

absl::Status CheckAllHostsAreKnown(OperatorClient& client) {
  const auto state = client.ReadStateWithTenants(kHostListingTimeout);
  if (!state.ok()) {
    return MakeError(absl::StatusCode::kUnavailable,
                     "hosts that have registered with the API may have been omitted: {}",
                     std::string(state.status().message()));
  }
  client.LearnAddresses(**state);
  return absl::OkStatus();
}

VmList ListVms(OperatorClient& client, Duration timeout) {
  VmList list{.listing_status = client.ReadState(kHostListingTimeout).status()};
  for (const auto& [host, reply] :
       client.CallNodes(client.ListKnownNodes("host-"), {.path = "/v1/vms", .timeout = timeout})) {
    if (const auto vms = ParseVms(reply); vms.ok()) {
      list.vms.insert(list.vms.end(), vms->begin(), vms->end());
    } else {
      list.unreachable_hosts.push_back(host);
    }
  }
  return list;
}

absl::StatusOr<Endpoint> FetchHostEndpoint(OperatorClient& client, HostId host) {
  ASSIGN_OR_RETURN(const nlohmann::json reply, client.CallNode(ToString(host), {"/v1/underlay"}));
  return ParseHostEndpoint(client, host, reply);
}

absl::StatusOr<HostAttachments> FetchHostAttachments(OperatorClient& client, HostId host,
                                                     Duration timeout,
                                                     admin::SharedConnection* connection) {
  ASSIGN_OR_RETURN(
      const nlohmann::json reply,
      client.CallNode(ToString(host),
                      {.path = "/v1/attachments", .timeout = timeout, .connection = connection}));
  HostAttachments attachments;
  ASSIGN_OR_RETURN(attachments.endpoint, ParseHostEndpoint(client, host, reply));
  ASSIGN_OR_RETURN(attachments.list.vms, ParseVms(reply.value("vms", nlohmann::json::array())));
  return attachments;
}

absl::Status SendAttachment(OperatorClient& client, const config::VmConfig& vm,
                            const tunnel::AttachmentToken* replaced) {
  return client.CallNode(ToString(vm.attachment.host), MakeAttachRequest(vm, replaced)).status();
}

absl::Status InstallAttachment(OperatorClient& client, const config::VmConfig& vm, Duration timeout,
                               const tunnel::AttachmentToken* replaced,
                               admin::SharedConnection* connection) {
  admin::Request request = MakeAttachRequest(vm, replaced);
  request.connection = connection;
  request.body["wait"] = true;
  nlohmann::json reply;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(timeout, kHostRetryInterval, [&] {
    ASSIGN_OR_RETURN(reply, client.CallNode(ToString(vm.attachment.host), request));
    return absl::OkStatus();
  }));
  if (reply.value("state", "") == GetName(AttachmentState::kAccepted)) return absl::OkStatus();
  return WaitForAcceptance(client, vm.attachment);
}

absl::Status WaitForAcceptance(OperatorClient& client, const wire::Attachment& attachment) {
  return os::RetryWhileUnavailable(kAcceptTimeout, kAttachmentPollInterval,
                                   [&] { return CheckAcceptance(client, attachment); });
}

absl::Status RemoveFromHost(OperatorClient& client, const wire::Attachment& attachment,
                            DeviceAction device_action) {
  const nlohmann::json body = {{"vm", attachment.vm},
                               {"max_move_counter", attachment.move_counter},
                               {"delete_device", device_action == DeviceAction::kDelete}};
  const absl::Status status =
      client.CallNode(ToString(attachment.host), {"/v1/vms/detach", body}).status();
  return absl::IsNotFound(status) ? absl::OkStatus() : status;
}

bool MayHaveUnsavedRemoval(OperatorClient& client, const std::vector<std::string>& hosts) {
  return std::ranges::any_of(client.CallNodes(hosts, {"/v1/status"}), [](const auto& entry) {
    return !entry.second.ok() || entry.second->value("has_unsaved_state", false);
  });
}

}  // namespace shardnat::operations
