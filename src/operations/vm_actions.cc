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
    ASSIGN_OR_RETURN(const auto attachment, tunnel::ParseToken(entry.value("attachment", "")));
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
          "the gateway rejected VM {}: it lacks the key that signed it, or knows a newer "
          "attachment",
          ToNumber(attachment.vm));
    }
    if (vm.state == GetName(host::AttachmentState::kNeedsRefresh)) {
      return MakeFailedPrecondition(
          "the key_file of {} lacks the key that is derived from the newest cluster key, so it "
          "cannot use the attachment of VM {}",
          host, ToNumber(attachment.vm));
    }
  }
  return MakeError(absl::StatusCode::kUnavailable,
                   "{} has VM {}, but the gateway has not accepted it", host,
                   ToNumber(attachment.vm));
}

absl::Status SendAttachment(OperatorClient& client, const tunnel::AttachmentToken& attachment,
                            const config::DeviceLocation& device) {
  const nlohmann::json body = {{"attachment", tunnel::FormatToken(attachment)},
                               {"device", device.name},
                               {"network_namespace", device.network_namespace}};
  RETURN_IF_ERROR(client.CallNode(ToString(attachment.host), {"/v1/vms/attach", body}).status());
  return os::RetryWhileUnavailable(kAcceptTimeout, kPollInterval,
                                   [&] { return CheckAcceptance(client, attachment); });
}

absl::Status RemoveFromHost(OperatorClient& client, const wire::Attachment& attachment) {
  return client.CallNode(ToString(attachment.host), {"/v1/vms/detach", {{"vm", attachment.vm}}})
      .status();
}

absl::Status CheckHostLacksVm(OperatorClient& client, const wire::Attachment& attachment) {
  const std::string host = ToString(attachment.host);
  const auto vms = ParseVms(client.CallNode(host, {"/v1/vms"}));
  if (vms.ok() && !VmList{*vms}.FindVm(attachment.vm).ok()) return absl::OkStatus();
  return MakeFailedPrecondition(
      "VM {} may still be attached to {}, which did not answer; --force ends its sessions anyway",
      ToNumber(attachment.vm), host);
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

VmList ListVms(OperatorClient& client, Duration timeout) {
  VmList list;
  for (const auto& [host, reply] :
       client.CallNodes(client.ListNodes("host-"), {.path = "/v1/vms", .timeout = timeout})) {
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
  return ParseEndpoint(reply.value("listen", ""));
}

absl::StatusOr<tunnel::AttachmentToken> IssueAttachment(const OperatorConfig& config,
                                                        wire::Attachment attachment,
                                                        Endpoint host_endpoint) {
  attachment.move_counter =
      std::max(attachment.move_counter + 1, static_cast<uint32_t>(std::time(nullptr)));
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(config));
  return tunnel::IssueToken(keys.back(), attachment, host_endpoint);
}

absl::Status AttachVm(OperatorClient& client, VmRecorder& recorder, const config::VmConfig& vm) {
  RETURN_IF_ERROR(ReadClusterKeys(client.GetConfig()).status());
  tunnel::AttachmentToken token = vm.attachment;
  const std::optional<store::VmRecord> record = recorder.ReadRecord(token.vm);
  if (record) token.move_counter = std::max(token.move_counter, record->move_counter);
  Endpoint endpoint;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval, [&] {
    ASSIGN_OR_RETURN(endpoint, FetchHostEndpoint(client, token.host));
    return absl::OkStatus();
  }));
  ASSIGN_OR_RETURN(token, IssueAttachment(client.GetConfig(), token, endpoint));
  // A detach that has yet to take effect would end the VM's first sessions.
  if (record && record->is_detached) recorder.RecordAttachment(token);
  RETURN_IF_ERROR(os::RetryWhileUnavailable(
      kHostTimeout, kHostRetryInterval, [&] { return SendAttachment(client, token, vm.device); }));
  recorder.RecordAttachment(token);
  return absl::OkStatus();
}

absl::Status AttachVm(OperatorClient& client, const config::VmConfig& vm) {
  VmRecorder recorder(client);
  RETURN_IF_ERROR(AttachVm(client, recorder, vm));
  return recorder.GetError();
}

absl::StatusOr<wire::Attachment> DetachVm(OperatorClient& client, VmId vm, bool force) {
  const VmList list = ListVms(client);
  const absl::StatusOr<config::VmConfig> found = list.FindVm(vm);
  wire::Attachment attachment{vm};
  if (found.ok()) {
    attachment = found->attachment;
    RETURN_IF_ERROR(RemoveFromHost(client, attachment));
  }

  VmRecorder recorder(client);
  const std::optional<store::VmRecord> record = recorder.ReadRecord(vm);
  if (record && (!found.ok() || record->move_counter > attachment.move_counter)) {
    attachment = {vm, record->tenant, record->inside_address, record->host, record->move_counter};
    if (!force && !record->is_detached) RETURN_IF_ERROR(CheckHostLacksVm(client, attachment));
  }
  const bool is_attached = found.ok() || (record && !record->is_detached);
  if (!is_attached && !force && recorder.GetError().ok()) return found.status();
  recorder.RecordDetach(attachment);
  if (recorder.GetError().ok()) return attachment;
  return MakeError(recorder.GetError().code(),
                   "no reachable host has VM {0} now, but its sessions remain: {1}; run `shardnat "
                   "vm detach {0} --force` once etcd is available",
                   ToNumber(vm), std::string(recorder.GetError().message()));
}

absl::Status MoveVm(OperatorClient& client, VmRecorder& recorder, const config::VmConfig& source,
                    const config::VmConfig& destination) {
  ASSIGN_OR_RETURN(const Endpoint source_endpoint,
                   FetchHostEndpoint(client, source.attachment.host));
  const absl::StatusOr<Endpoint> endpoint = FetchHostEndpoint(client, destination.attachment.host);
  if (!endpoint.ok()) {
    return MakeError(endpoint.status().code(), "{}; the VM stays on {}",
                     std::string{endpoint.status().message()}, ToString(source.attachment.host));
  }
  ASSIGN_OR_RETURN(auto attachment,
                   IssueAttachment(client.GetConfig(), destination.attachment, *endpoint));
  // Removal comes first, because two agents on one machine cannot open the same device.
  RETURN_IF_ERROR(RemoveFromHost(client, source.attachment));
  const absl::Status status = SendAttachment(client, attachment, destination.device);
  if (status.ok()) {
    recorder.RecordAttachment(attachment);
    return absl::OkStatus();
  }
  RemoveFromHost(client, attachment).IgnoreError();  // The destination may never have got the VM.
  attachment.host = source.attachment.host;
  // The VM has no host now, so it must not wait for etcd.
  const auto restored = IssueAttachment(client.GetConfig(), attachment, source_endpoint);
  const bool is_restored =
      restored.ok() && os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval, [&] {
                         return SendAttachment(client, *restored, source.device);
                       }).ok();
  if (is_restored) recorder.RecordAttachment(*restored);
  return MakeError(status.code(), "{}; the VM {} {}", std::string{status.message()},
                   is_restored ? "stays on" : "is also detached from", ToString(attachment.host));
}

absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  const VmList list = ListVms(client);
  const store::VmTable records = recorder.ReadTable();
  size_t refreshed_count = 0;
  for (const auto& [vm, state] : list.vms) {
    if (state == GetName(host::AttachmentState::kRejected)) continue;
    // Signing what a host reports without checking it would let the host choose its VMs.
    if (!wire::VerifyAttachment(keys, vm.attachment)) {
      return MakeFailedPrecondition("no key in cluster_key_file signed the attachment of VM {}",
                                    ToNumber(vm.attachment.vm));
    }
    ASSIGN_OR_RETURN(const Endpoint endpoint, FetchHostEndpoint(client, vm.attachment.host));
    const store::VmRecord* record = FindVmRecord(records, vm.attachment.vm);
    wire::Attachment attachment = vm.attachment;
    // A new endpoint is a move, which a captured datagram from the old one must not undo. The
    // counter must not reach that of a later attachment to another host.
    if (vm.attachment.keys && vm.attachment.keys->host_endpoint != endpoint &&
        (record == nullptr || record->move_counter <= attachment.move_counter)) {
      ++attachment.move_counter;
    }
    const tunnel::AttachmentToken token = tunnel::IssueToken(keys.back(), attachment, endpoint);
    RETURN_IF_ERROR(SendAttachment(client, token, vm.device));
    store::VmRecord expected_record = MakeVmRecord(token);
    if (record != nullptr) expected_record.write_time_us = record->write_time_us;
    if (record == nullptr || *record != expected_record) recorder.RecordAttachment(token);
    ++refreshed_count;
  }
  if (list.unreachable_hosts.empty()) return refreshed_count;
  return MakeError(absl::StatusCode::kUnavailable,
                   "no answer from {}; keep the old key until this command has succeeded",
                   fmt::join(list.unreachable_hosts, ", "));
}

}  // namespace shardnat::operations
