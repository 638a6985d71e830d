#include "operations/vm_actions.h"

#include <fmt/format.h>

#include <ctime>

#include "base/status.h"
#include "config/key_file.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

constexpr Duration kHostTimeout = 10s;
constexpr Duration kHostRetryInterval = 200ms;
constexpr Duration kAcceptTimeout = 20s;
constexpr Duration kPollInterval = 10ms;

absl::StatusOr<std::vector<AttachedVm>> ParseVms(const absl::StatusOr<nlohmann::json>& reply) {
  RETURN_IF_ERROR(reply.status());
  std::vector<AttachedVm> vms;
  for (const nlohmann::json& entry : *reply) {
    ASSIGN_OR_RETURN(const auto attachment, wire::ParseAttachment(entry.value("attachment", "")));
    vms.push_back({{attachment, {entry.value("device", ""), entry.value("network_namespace", "")}},
                   entry.value("state", "")});
  }
  return vms;
}

absl::StatusOr<wire::KeyRing> ReadClusterKeys(const OperatorConfig& config) {
  if (config.cluster_key_file.empty()) {
    return MakeFailedPrecondition("operator.toml needs cluster_key_file to sign an attachment");
  }
  return config::ReadKeyFile(config.cluster_key_file);
}

absl::Status CheckConflict(const wire::Attachment& existing, const wire::Attachment& added) {
  const bool has_same_address =
      existing.tenant == added.tenant && existing.inside_address == added.inside_address;
  const bool is_repetition = has_same_address && existing.host == added.host;
  if (existing.vm == added.vm ? is_repetition : !has_same_address) return absl::OkStatus();
  return MakeFailedPrecondition(
      "VM {} is attached to {} with the address {} of tenant {}; move or detach it",
      ToNumber(existing.vm), ToString(existing.host), ToString(existing.inside_address),
      ToNumber(existing.tenant));
}

absl::Status CheckAcceptance(OperatorClient& client, const wire::Attachment& attachment) {
  const std::string host = ToString(attachment.host);
  ASSIGN_OR_RETURN(const auto vms, ParseVms(client.CallNode(host, {"/v1/vms"})));
  for (const AttachedVm& vm : vms) {
    if (vm.config.attachment.vm != attachment.vm) continue;
    if (vm.state == GetName(host::AttachmentState::kAccepted)) return absl::OkStatus();
    if (vm.state == GetName(host::AttachmentState::kRejected)) {
      return MakeFailedPrecondition(
          "the routers rejected VM {}: they lack the key that signed it, or know a newer "
          "attachment",
          ToNumber(attachment.vm));
    }
  }
  return MakeError(absl::StatusCode::kUnavailable, "{} has VM {}, but no router has accepted it",
                   host, ToNumber(attachment.vm));
}

absl::Status SendAttachment(OperatorClient& client, const wire::Attachment& attachment,
                            const config::DeviceLocation& device) {
  const nlohmann::json body = {{"attachment", wire::FormatAttachment(attachment)},
                               {"device", device.name},
                               {"network_namespace", device.network_namespace}};
  RETURN_IF_ERROR(client.CallNode(ToString(attachment.host), {"/v1/vms/attach", body}).status());
  return os::RetryWhileUnavailable(kAcceptTimeout, kPollInterval,
                                   [&] { return CheckAcceptance(client, attachment); });
}

}  // namespace

absl::StatusOr<config::VmConfig> VmList::FindVm(VmId vm) const {
  const config::VmConfig* newest = nullptr;
  for (const auto& [config, state] : vms) {
    if (config.attachment.vm == vm &&
        (newest == nullptr || config.attachment.move_counter > newest->attachment.move_counter)) {
      newest = &config;
    }
  }
  if (newest != nullptr) return *newest;
  return MakeError(absl::StatusCode::kNotFound, "no reachable host has VM {}", ToNumber(vm));
}

absl::Status VmList::CheckConflicts(const wire::Attachment& attachment) const {
  for (const AttachedVm& vm : vms) RETURN_IF_ERROR(CheckConflict(vm.config.attachment, attachment));
  return absl::OkStatus();
}

VmList ListVms(OperatorClient& client) {
  VmList list;
  for (const auto& [host, reply] : client.CallNodes(client.ListNodes("host-"), {"/v1/vms"})) {
    if (const auto vms = ParseVms(reply); vms.ok()) {
      list.vms.insert(list.vms.end(), vms->begin(), vms->end());
    } else {
      list.unreachable_hosts.push_back(host);
    }
  }
  return list;
}

absl::StatusOr<wire::Attachment> IssueAttachment(const OperatorConfig& config,
                                                 wire::Attachment attachment) {
  attachment.move_counter =
      std::max(attachment.move_counter + 1, static_cast<uint32_t>(std::time(nullptr)));
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(config));
  return wire::SignAttachment(keys.back(), attachment);
}

absl::Status AttachVm(OperatorClient& client, const config::VmConfig& vm) {
  ASSIGN_OR_RETURN(const auto attachment, IssueAttachment(client.GetConfig(), vm.attachment));
  return os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval,
                                   [&] { return SendAttachment(client, attachment, vm.device); });
}

absl::Status DetachVm(OperatorClient& client, const wire::Attachment& attachment) {
  return client.CallNode(ToString(attachment.host), {"/v1/vms/detach", {{"vm", attachment.vm}}})
      .status();
}

absl::Status MoveVm(OperatorClient& client, const config::VmConfig& source,
                    const config::VmConfig& destination) {
  ASSIGN_OR_RETURN(auto attachment, IssueAttachment(client.GetConfig(), destination.attachment));
  // Detaching comes first, because two agents on one machine cannot open the same device.
  RETURN_IF_ERROR(DetachVm(client, source.attachment));
  const absl::Status status = SendAttachment(client, attachment, destination.device);
  if (status.ok()) return absl::OkStatus();
  DetachVm(client, attachment).IgnoreError();  // The destination may never have got the VM.
  attachment.host = source.attachment.host;
  const bool is_restored = AttachVm(client, {attachment, source.device}).ok();
  return MakeError(status.code(), "{}; the VM {} {}", std::string{status.message()},
                   is_restored ? "stays on" : "is also detached from", ToString(attachment.host));
}

absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  const VmList list = ListVms(client);
  size_t refreshed_count = 0;
  for (const auto& [vm, state] : list.vms) {
    if (state == GetName(host::AttachmentState::kRejected)) continue;
    // Signing what a host reports without checking it would let the host choose its VMs.
    if (!wire::VerifyAttachment(keys, vm.attachment)) {
      return MakeFailedPrecondition("no key in cluster_key_file signed the attachment of VM {}",
                                    ToNumber(vm.attachment.vm));
    }
    RETURN_IF_ERROR(
        SendAttachment(client, wire::SignAttachment(keys.back(), vm.attachment), vm.device));
    ++refreshed_count;
  }
  if (list.unreachable_hosts.empty()) return refreshed_count;
  return MakeError(absl::StatusCode::kUnavailable,
                   "no answer from {}; keep the old key until this command has succeeded",
                   fmt::join(list.unreachable_hosts, ", "));
}

}  // namespace shardnat::operations
