#include "operations/vm_actions.h"

#include <fmt/format.h>

#include <ctime>

#include "base/status.h"
#include "operations/signing_key.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

using host::AttachmentState;

constexpr Duration kHostTimeout = 10s;
constexpr Duration kHostRetryInterval = 200ms;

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

absl::Status InstallAttachment(OperatorClient& client, const config::VmConfig& vm) {
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval,
                                            [&] { return SendAttachment(client, vm); }));
  return WaitForAcceptance(client, vm.attachment);
}

absl::Status CheckHostLacksVm(OperatorClient& client, const wire::Attachment& attachment) {
  const auto vms = FetchHostVms(client, attachment.host);
  if (vms.ok() && !VmList{*vms}.FindVm(attachment.vm).ok()) return absl::OkStatus();
  return MakeFailedPrecondition(
      "VM {} may still be attached to {}, which did not answer; --force ends its sessions anyway",
      ToNumber(attachment.vm), ToString(attachment.host));
}

// Undoes a move to `destination` that has failed with `error`, and returns the command's error.
absl::Status RollBackMove(OperatorClient& client, VmRecorder& recorder,
                          const wire::Attachment& destination, const config::VmConfig& restored,
                          const absl::Status& error) {
  // `restored` supersedes it.
  const bool may_remain_on_destination = !RemoveFromHost(client, destination).ok();
  const absl::Status status = InstallAttachment(client, restored);
  const std::string host = ToString(restored.attachment.host);
  if (!status.ok()) {
    return MakeError(error.code(),
                     "{}; the VM may be on no host, because attaching it to {} again failed: {}; "
                     "run `shardnat vm attach`",
                     std::string(error.message()), host, std::string(status.message()));
  }
  recorder.RecordAttachment(restored.attachment, /*is_retained=*/may_remain_on_destination);
  return MakeError(error.code(), "{}; the VM stays on {}", std::string(error.message()), host);
}

// Fails with kAborted if another command has detached or moved `vm`.
absl::Status RefreshAttachment(OperatorClient& client, VmRecorder& recorder,
                               const wire::KeyRing& keys, const AttachedVm& vm,
                               const store::VmRecord* record) {
  const tunnel::AttachmentToken& old_token = vm.config.attachment;
  const std::string host = ToString(old_token.host);
  // Signing what a host reports without checking it would let the host choose its VMs.
  if (!wire::VerifyAttachment(keys, old_token)) {
    return MakeFailedPrecondition("no key in cluster_key_file signed the attachment of VM {}",
                                  ToNumber(old_token.vm));
  }
  ASSIGN_OR_RETURN(const Endpoint endpoint, FetchHostEndpoint(client, old_token.host));
  wire::Attachment attachment = old_token;
  // A new endpoint is a move, which a captured datagram from the old one must not undo.
  if (old_token.keys && old_token.keys->host_endpoint != endpoint) ++attachment.move_counter;
  const tunnel::AttachmentToken token = tunnel::IssueToken(keys.back(), attachment, endpoint);
  if (token != old_token) {
    RETURN_IF_ERROR(FindNewestSharedKey(client, {keys.back()}, {&host, 1}).status());
    RETURN_IF_ERROR(SendAttachment(client, {token, vm.config.device}, &old_token));
  }
  if (!vm.HasState(AttachmentState::kNoDevice)) RETURN_IF_ERROR(WaitForAcceptance(client, token));
  store::VmRecord expected_record = MakeVmRecord(token);
  if (record != nullptr) {
    expected_record.write_time_us = record->write_time_us;
    expected_record.is_retained = record->is_retained;
  }
  if (record == nullptr || *record != expected_record) recorder.RecordAttachment(token);
  return absl::OkStatus();
}

}  // namespace

absl::Status ResolveConflicts(OperatorClient& client, VmRecorder& recorder,
                              const config::VmConfig& added) {
  for (const AttachedVm& vm : ListVms(client).vms) {
    const wire::Attachment& existing = vm.config.attachment;
    const absl::Status conflict = CheckConflict(existing, added.attachment);
    const bool has_same_device =
        existing.host == added.attachment.host && vm.config.device == added.device;
    if (conflict.ok() && !has_same_device) continue;
    const std::optional<store::VmRecord> record = recorder.ReadRecord(existing.vm);
    if (vm.IsSuperseded(record ? &*record : nullptr)) {
      RemoveFromHost(client, existing).IgnoreError();  // The shards refuse it in any case.
    } else {
      RETURN_IF_ERROR(conflict);
    }
  }
  return absl::OkStatus();
}

tunnel::AttachmentToken IssueAttachment(const wire::Key& key, wire::Attachment attachment,
                                        Endpoint host_endpoint) {
  attachment.move_counter =
      std::max(attachment.move_counter + 1, static_cast<uint32_t>(std::time(nullptr)));
  return tunnel::IssueToken(key, attachment, host_endpoint);
}

absl::Status AttachVm(OperatorClient& client, VmRecorder& recorder, const config::VmConfig& vm) {
  tunnel::AttachmentToken token = vm.attachment;
  ASSIGN_OR_RETURN(const wire::Key key, SelectSigningKey(client, {token.host}));
  const std::optional<store::VmRecord> record = recorder.ReadRecord(token.vm);
  if (record) token.move_counter = std::max(token.move_counter, record->move_counter);
  Endpoint endpoint;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval, [&] {
    ASSIGN_OR_RETURN(endpoint, FetchHostEndpoint(client, token.host));
    return absl::OkStatus();
  }));
  token = IssueAttachment(key, token, endpoint);
  // A detach that has yet to take effect would end the VM's first sessions.
  if (record && record->is_detached) recorder.RecordAttachment(token);
  RETURN_IF_ERROR(InstallAttachment(client, {token, vm.device}));
  recorder.RecordAttachment(
      token, /*is_retained=*/record && !record->is_detached && record->host != token.host);
  return absl::OkStatus();
}

absl::Status AttachVm(OperatorClient& client, const config::VmConfig& vm) {
  VmRecorder recorder(client);
  RETURN_IF_ERROR(AttachVm(client, recorder, vm));
  return recorder.GetError();
}

absl::StatusOr<wire::Attachment> DetachVm(OperatorClient& client, VmId vm, bool force) {
  const VmList list = ListVms(client);
  const absl::StatusOr<AttachedVm> found = list.FindVm(vm);
  wire::Attachment attachment{vm};
  if (found.ok()) attachment = found->config.attachment;
  bool may_remain_on_host = !list.unreachable_hosts.empty();
  for (const AttachedVm& entry : list.vms) {
    if (entry.config.attachment.vm != vm) continue;
    const absl::Status status = RemoveFromHost(client, entry.config.attachment);
    if (!force) RETURN_IF_ERROR(status);
    may_remain_on_host |= !status.ok();
  }

  VmRecorder recorder(client);
  const std::optional<store::VmRecord> record = recorder.ReadRecord(vm);
  if (record && (!found.ok() || record->move_counter > attachment.move_counter)) {
    attachment = {vm, record->tenant, record->inside_address, record->host, record->move_counter};
    if (!force && !record->is_detached) RETURN_IF_ERROR(CheckHostLacksVm(client, attachment));
  }
  const bool is_attached = found.ok() || (record && !record->is_detached);
  if (!is_attached && !force && recorder.GetError().ok()) return found.status();
  // Without `force`, the host of the last attachment has confirmed that it lacks the VM.
  const bool is_retained = force ? may_remain_on_host || !found.ok()
                                 : may_remain_on_host && record && record->is_retained;
  recorder.RecordDetach(attachment, is_retained);
  if (const auto result = recorder.ReadRecord(vm); result && !result->is_detached) {
    return MakeError(absl::StatusCode::kAborted,
                     "another command has meanwhile attached VM {} to {}", ToNumber(vm),
                     ToString(result->host));
  }
  if (recorder.GetError().ok()) return attachment;
  return MakeError(recorder.GetError().code(),
                   "no reachable host has VM {0} now, but its sessions remain: {1}; run `shardnat "
                   "vm detach {0} --force` once etcd is available",
                   ToNumber(vm), std::string(recorder.GetError().message()));
}

absl::Status MoveVm(OperatorClient& client, VmRecorder& recorder, const AttachedVm& source,
                    config::VmConfig destination) {
  const wire::Attachment& old_attachment = source.config.attachment;
  tunnel::AttachmentToken& token = destination.attachment;
  if (source.IsSuperseded(nullptr)) {
    return MakeFailedPrecondition(
        "no reachable host has a current attachment of VM {}; run `shardnat vm attach`",
        ToNumber(token.vm));
  }
  const auto make_unmoved_error = [&](const absl::Status& error) {
    return MakeError(error.code(), "{}; the VM stays on {}", std::string(error.message()),
                     ToString(old_attachment.host));
  };
  ASSIGN_OR_RETURN(const Endpoint source_endpoint, FetchHostEndpoint(client, old_attachment.host));
  const absl::StatusOr<Endpoint> endpoint = FetchHostEndpoint(client, token.host);
  if (!endpoint.ok()) return make_unmoved_error(endpoint.status());
  ASSIGN_OR_RETURN(const wire::Key key,
                   SelectSigningKey(client, {old_attachment.host, token.host}));
  token = IssueAttachment(key, token, *endpoint);

  absl::Status status = SendAttachment(client, destination);
  // Two agents on one machine cannot open the same device.
  const bool may_be_busy = absl::IsFailedPrecondition(status);
  if (may_be_busy) {
    const absl::Status removal = RemoveFromHost(client, old_attachment);
    if (!removal.ok() && !absl::IsUnavailable(removal)) return make_unmoved_error(removal);
    status = SendAttachment(client, destination);
  } else if (!status.ok() && !absl::IsUnavailable(status)) {
    return make_unmoved_error(status);
  }
  if (status.ok()) status = WaitForAcceptance(client, token);
  if (absl::IsAborted(status)) return status;
  if (!status.ok()) {
    wire::Attachment restored = token;
    restored.host = old_attachment.host;
    return RollBackMove(client, recorder, token,
                        {IssueAttachment(key, restored, source_endpoint), source.config.device},
                        status);
  }
  // The shards refuse the old attachment from now on, and `vm refresh` removes it if this fails.
  const bool may_remain_on_source =
      token.host != old_attachment.host && !RemoveFromHost(client, old_attachment).ok();

  // Read only now, so that the VM does not wait for etcd.
  const std::optional<store::VmRecord> record = recorder.ReadRecord(token.vm);
  if (record && record->is_detached && record->Supersedes(old_attachment.move_counter)) {
    const bool is_retained =
        !RemoveFromHost(client, token).ok() || may_remain_on_source || record->is_retained;
    recorder.RecordDetach(token, is_retained);
    return MakeError(absl::StatusCode::kAborted, "VM {} has been detached", ToNumber(token.vm));
  }
  recorder.RecordAttachment(token, /*is_retained=*/may_remain_on_source);
  return absl::OkStatus();
}

absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  RETURN_IF_ERROR(FindNewestSharedKey(client, {keys.back()}, ListGatewayNodes(client)).status());
  const VmList list = ListVms(client);
  const store::VmTable records = recorder.ReadTable();
  size_t refreshed_count = 0;
  std::set<std::string> errors;
  std::set<HostId> silent_hosts;
  for (const AttachedVm& vm : list.vms) {
    const wire::Attachment& attachment = vm.config.attachment;
    if (silent_hosts.contains(attachment.host)) continue;
    const store::VmRecord* record = FindVmRecord(records, attachment.vm);
    const bool is_superseded = vm.IsSuperseded(record);
    const absl::Status status = is_superseded
                                    ? RemoveFromHost(client, attachment)
                                    : RefreshAttachment(client, recorder, keys, vm, record);
    refreshed_count += status.ok() && !is_superseded;
    if (!status.ok() && !absl::IsAborted(status)) errors.emplace(status.message());
    if (absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status)) {
      silent_hosts.insert(attachment.host);
    }
  }
  if (!list.unreachable_hosts.empty()) {
    errors.insert(fmt::format("no answer from {}", fmt::join(list.unreachable_hosts, ", ")));
  }
  if (errors.empty()) return refreshed_count;
  return MakeError(absl::StatusCode::kUnavailable,
                   "{}; keep the old key until this command has succeeded",
                   fmt::join(errors, "; "));
}

}  // namespace shardnat::operations
