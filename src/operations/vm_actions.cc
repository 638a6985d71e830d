#include "operations/vm_actions.h"

#include <fmt/format.h>

#include <cerrno>
#include <ctime>
#include <system_error>
#include <thread>

#include "base/status.h"
#include "operations/flow_transfer.h"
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

// Checks `added` against the recorded VMs of the `silent_hosts`.
absl::Status CheckRecordedConflicts(VmRecorder& recorder, const wire::Attachment& added,
                                    const std::vector<std::string>& silent_hosts) {
  if (silent_hosts.empty()) return absl::OkStatus();
  for (const auto& [page_id, page] : recorder.ReadTable()) {
    for (const store::VmRecord& record : *page.records) {
      const bool is_same_vm = record.id == added.vm && record.tenant == added.tenant &&
                              record.inside_address == added.inside_address;
      if (record.is_detached || is_same_vm) continue;
      const absl::Status conflict =
          CheckConflict({record.id, record.tenant, record.inside_address, record.host}, added);
      if (!conflict.ok() && std::ranges::count(silent_hosts, ToString(record.host)) != 0) {
        return conflict;
      }
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<Endpoint> WaitForHostEndpoint(OperatorClient& client, HostId host) {
  Endpoint endpoint;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval, [&] {
    ASSIGN_OR_RETURN(endpoint, FetchHostEndpoint(client, host));
    return absl::OkStatus();
  }));
  return endpoint;
}

absl::Status InstallAttachment(OperatorClient& client, const config::VmConfig& vm,
                               const tunnel::AttachmentToken* replaced = nullptr) {
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval,
                                            [&] { return SendAttachment(client, vm, replaced); }));
  return WaitForAcceptance(client, vm.attachment);
}

// Whether the host or its disk has not answered, and so may yet apply the request.
bool MayTakeEffectLater(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

// EBUSY shares its status code with other causes, such as a missing state_directory.
bool IsDeviceBusy(const absl::Status& status) {
  return std::string(status.message()).ends_with(std::generic_category().message(EBUSY));
}

absl::Status CheckSignature(const wire::KeyRing& keys, const wire::Attachment& attachment) {
  if (wire::VerifyAttachment(keys, attachment)) return absl::OkStatus();
  return MakeFailedPrecondition("no key in cluster_key_file signed the attachment of VM {}",
                                ToNumber(attachment.vm));
}

absl::Status MakeSupersededError(VmId vm) {
  return MakeFailedPrecondition(
      "no reachable host has a current attachment of VM {}; run `shardnat vm attach`",
      ToNumber(vm));
}

absl::Status CheckHostLacksVm(OperatorClient& client, const wire::Attachment& attachment) {
  const auto vms = FetchHostVms(client, attachment.host);
  if (vms.ok() && !VmList{*vms}.FindVm(attachment.vm).ok()) return absl::OkStatus();
  return MakeFailedPrecondition(
      "VM {} may still be attached to {}, which did not answer; --force ends its sessions anyway",
      ToNumber(attachment.vm), ToString(attachment.host));
}

// Whether one of `hosts` may load a removed attachment from its disk at its next start.
bool MayHaveUnsavedRemoval(OperatorClient& client, const std::vector<std::string>& hosts) {
  return std::ranges::any_of(client.CallNodes(hosts, {"/v1/status"}), [](const auto& entry) {
    return !entry.second.ok() || entry.second->value("has_unsaved_state", false);
  });
}

// Ends `failed`, whose record has replaced a detach, unless its host may have it or another command
// has changed that record.
void RestoreDetach(OperatorClient& client, VmRecorder& recorder, const wire::Attachment& failed) {
  if (!CheckHostLacksVm(client, failed).ok()) return;
  const bool may_be_on_disk = MayHaveUnsavedRemoval(client, {ToString(failed.host)});
  const std::optional<store::VmRecord> record = recorder.ReadRecord(failed.vm);
  if (record && record->host == failed.host && record->move_counter == failed.move_counter) {
    recorder.RecordDetach(failed, record->is_retained || may_be_on_disk);
  }
}

// Records `token`, which was issued to replace `replaced`. If another command has meanwhile
// detached `replaced` or superseded `token`, ends `token` instead and fails with kAborted.
absl::Status CommitReplacement(OperatorClient& client, VmRecorder& recorder,
                               const tunnel::AttachmentToken& token,
                               const wire::Attachment& replaced, bool is_retained) {
  const auto record = recorder.RecordAttachment(token, is_retained, &replaced);
  if (!record || (!record->is_detached && record->host == token.host)) return absl::OkStatus();
  const bool may_remain_on_host =
      !RemoveFromHost(client, token).ok() || MayHaveUnsavedRemoval(client, {ToString(token.host)});
  if (!record->is_detached) {
    return MakeError(absl::StatusCode::kAborted, "another command has attached VM {} to {}",
                     ToNumber(token.vm), ToString(record->host));
  }
  recorder.RecordDetach(token, is_retained || may_remain_on_host || record->is_retained);
  return MakeError(absl::StatusCode::kAborted, "VM {} has been detached", ToNumber(token.vm));
}

// Issues `vm` again with the smallest move counter above that of `failed`, so that the result
// supersedes no later command. With `is_on_host`, the host must still have the attachment.
absl::Status RestoreAttachment(OperatorClient& client, VmRecorder& recorder,
                               const config::VmConfig& vm, bool is_on_host,
                               const wire::Attachment& failed, bool may_failed_remain) {
  wire::Attachment attachment = vm.attachment;
  attachment.move_counter = failed.move_counter + 1;
  ASSIGN_OR_RETURN(const wire::Key key, SelectSigningKey(client, {attachment.host}));
  ASSIGN_OR_RETURN(const Endpoint endpoint, WaitForHostEndpoint(client, attachment.host));
  const tunnel::AttachmentToken token = tunnel::IssueToken(key, attachment, endpoint);
  const bool is_transferring =
      !may_failed_remain && StartFlowTransfer(client, vm.attachment, token).ok();
  RETURN_IF_ERROR(
      InstallAttachment(client, {token, vm.device}, is_on_host ? &vm.attachment : nullptr));
  if (is_transferring) {
    FinishFlowTransfer(client, recorder, vm.attachment, token, &failed).IgnoreError();
  }
  return CommitReplacement(
      client, recorder, token, vm.attachment,
      may_failed_remain || MayHaveUnsavedRemoval(client, {ToString(failed.host)}));
}

// Supersedes `failed`, the attachment of a failed move from `source`, which a shard may have seen
// or may yet see. It does so with the VM's present state, which another command may have changed.
// Returns the VM's host.
absl::StatusOr<HostId> RollBackMove(OperatorClient& client, VmRecorder& recorder,
                                    const config::VmConfig& source, bool has_left_source,
                                    const tunnel::AttachmentToken& failed) {
  const bool may_remain_on_destination = !RemoveFromHost(client, failed).ok();
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  VmList list = ListVms(client);
  std::erase_if(list.vms, [&](const AttachedVm& vm) {
    const tunnel::AttachmentToken& token = vm.config.attachment;
    return token.vm != failed.vm || token == failed || !CheckSignature(keys, token).ok() ||
           MakeVmRecord(source.attachment).Supersedes(MakeVmRecord(token));
  });
  const absl::StatusOr<AttachedVm> listed = list.FindVm(failed.vm);
  const config::VmConfig& current = listed.ok() ? listed->config : source;
  store::VmRecord latest = MakeVmRecord(current.attachment);
  const std::optional<store::VmRecord> record = recorder.ReadRecord(failed.vm);
  const bool is_superseded = record && record->Supersedes(latest);
  if (is_superseded) latest = *record;

  if (latest.is_detached) {
    recorder.RecordDetach(failed, may_remain_on_destination || latest.is_retained ||
                                      MayHaveUnsavedRemoval(client, {ToString(failed.host)}));
    return MakeError(absl::StatusCode::kAborted, "VM {} has been detached", ToNumber(failed.vm));
  }
  if (latest.Supersedes(MakeVmRecord(failed))) return latest.host;
  absl::Status status =
      is_superseded ? absl::UnavailableError("the host did not list the VM")
                    : RestoreAttachment(client, recorder, current, listed.ok() || !has_left_source,
                                        failed, may_remain_on_destination);
  if (status.ok()) return latest.host;
  if (absl::IsAborted(status)) return status;
  return MakeError(status.code(),
                   "the VM may be on no host, because attaching it to {} again failed: {}; run "
                   "`shardnat vm attach`",
                   ToString(latest.host), std::string(status.message()));
}

// Fails with kAborted if another command has detached or moved `vm`.
absl::Status RefreshAttachment(OperatorClient& client, VmRecorder& recorder,
                               const wire::KeyRing& keys, const AttachedVm& vm,
                               const store::VmRecord* record) {
  const tunnel::AttachmentToken& old_token = vm.config.attachment;
  const std::string host = ToString(old_token.host);
  // Signing what a host reports without checking it would let the host choose its VMs.
  RETURN_IF_ERROR(CheckSignature(keys, old_token));
  ASSIGN_OR_RETURN(const Endpoint endpoint, FetchHostEndpoint(client, old_token.host));
  wire::Attachment attachment = old_token;
  // A new endpoint is a move, which a captured datagram from the old one must not undo.
  if (old_token.keys && old_token.keys->host_endpoint != endpoint) {
    // The greater move counter would supersede a detach that only etcd has.
    if (!recorder.GetError().ok()) {
      return MakeFailedPrecondition("{} has a new listen, so refreshing its VMs needs etcd: {}",
                                    host, std::string(recorder.GetError().message()));
    }
    ++attachment.move_counter;
  }
  const tunnel::AttachmentToken token = tunnel::IssueToken(keys.back(), attachment, endpoint);
  if (token != old_token) {
    RETURN_IF_ERROR(CheckNewestKey(client, keys, {&host, 1}));
    const bool is_transferring = token.move_counter != old_token.move_counter &&
                                 StartFlowTransfer(client, old_token, token).ok();
    RETURN_IF_ERROR(SendAttachment(client, {token, vm.config.device}, &old_token));
    if (is_transferring) FinishFlowTransfer(client, recorder, old_token, token).IgnoreError();
  }
  if (!vm.HasState(AttachmentState::kNoDevice)) RETURN_IF_ERROR(WaitForAcceptance(client, token));
  store::VmRecord expected_record = MakeVmRecord(token);
  if (record != nullptr) {
    expected_record.write_time_us = record->write_time_us;
    expected_record.is_retained = record->is_retained;
  }
  if (record != nullptr && *record == expected_record) return absl::OkStatus();
  return CommitReplacement(client, recorder, token, old_token, /*is_retained=*/false);
}

}  // namespace

absl::Status ResolveConflicts(OperatorClient& client, VmRecorder& recorder,
                              const config::VmConfig& added) {
  const VmList list = ListVms(client);
  RETURN_IF_ERROR(CheckRecordedConflicts(recorder, added.attachment, list.unreachable_hosts));
  for (const AttachedVm& vm : list.vms) {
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
  ASSIGN_OR_RETURN(const Endpoint endpoint, WaitForHostEndpoint(client, token.host));
  token = IssueAttachment(key, token, endpoint);
  // A detach that has yet to take effect would end the VM's first sessions.
  if (record && record->is_detached) recorder.RecordAttachment(token);
  const absl::StatusOr<AttachedVm> previous =
      VmList{FetchHostVms(client, token.host).value_or(std::vector<AttachedVm>())}.FindVm(token.vm);
  const bool is_transferring = previous.ok() && previous->HasState(AttachmentState::kAccepted) &&
                               StartFlowTransfer(client, previous->config.attachment, token).ok();
  if (absl::Status status = InstallAttachment(client, {token, vm.device}); !status.ok()) {
    if (record && record->is_detached) RestoreDetach(client, recorder, token);
    return status;
  }
  if (is_transferring) {
    FinishFlowTransfer(client, recorder, previous->config.attachment, token).IgnoreError();
  }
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
  std::vector<std::string> former_hosts;
  for (const AttachedVm& entry : list.vms) {
    if (entry.config.attachment.vm != vm) continue;
    former_hosts.push_back(ToString(entry.config.attachment.host));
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
  bool is_retained = force ? may_remain_on_host || !found.ok()
                           : may_remain_on_host && record && record->is_retained;
  if (record && record->is_retained) {
    former_hosts = client.ListNodes("host-");  // The record does not name the earlier host.
  } else if (record && !found.ok()) {
    former_hosts = {ToString(record->host)};
  }
  is_retained = is_retained || MayHaveUnsavedRemoval(client, former_hosts);
  wire::Attachment ended = attachment;
  // A silent or unlisted host may have an unrecorded attachment, such as that of an interrupted
  // move. One that `vm sign` issues after this detach has at least the current time.
  if (may_remain_on_host || is_retained) {
    // The attachment that no host has listed may date from the current second.
    if (force && !found.ok()) std::this_thread::sleep_for(1s);
    ended.move_counter =
        std::max(ended.move_counter, static_cast<uint32_t>(std::time(nullptr) - 1));
  }
  if (const auto result = recorder.RecordDetach(ended, is_retained);
      result && !result->is_detached) {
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

absl::StatusOr<AttachedVm> FindCurrentAttachment(OperatorClient& client, VmId vm) {
  const VmList list = ListVms(client, kStatusTimeout);
  absl::StatusOr<AttachedVm> found = list.FindVm(vm);
  if (list.unreachable_hosts.empty()) return found;
  // A host that is cut from the routers still lists an ended attachment as accepted.
  const std::optional<store::VmRecord> record = VmRecorder(client, kStatusTimeout).ReadRecord(vm);
  if (found.ok() && found->HasState(AttachmentState::kAccepted) && record && !record->is_detached &&
      record->host == found->config.attachment.host &&
      record->move_counter == found->config.attachment.move_counter) {
    return found;
  }
  found = ListVms(client).FindVm(vm);
  if (found.ok() && record && found->IsSuperseded(&*record)) return MakeSupersededError(vm);
  return found;
}

absl::Status MoveVm(OperatorClient& client, VmRecorder& recorder, const AttachedVm& source,
                    config::VmConfig destination) {
  const wire::Attachment& old_attachment = source.config.attachment;
  tunnel::AttachmentToken& token = destination.attachment;
  if (source.IsSuperseded(nullptr)) return MakeSupersededError(token.vm);
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  RETURN_IF_ERROR(CheckSignature(keys, old_attachment));
  const auto make_unmoved_error = [&](const absl::Status& error) {
    return MakeError(error.code(), "{}; the VM stays on {}", std::string(error.message()),
                     ToString(old_attachment.host));
  };
  RETURN_IF_ERROR(FetchHostEndpoint(client, old_attachment.host).status());  // For a rollback.
  const absl::StatusOr<Endpoint> endpoint = FetchHostEndpoint(client, token.host);
  if (!endpoint.ok()) return make_unmoved_error(endpoint.status());
  ASSIGN_OR_RETURN(const wire::Key key,
                   SelectSigningKey(client, {old_attachment.host, token.host}));
  token = IssueAttachment(key, token, *endpoint);

  const bool is_transferring = StartFlowTransfer(client, old_attachment, token).ok();
  absl::Status status = SendAttachment(client, destination);
  // Two agents on one machine cannot open the same device.
  const bool is_busy = IsDeviceBusy(status);
  if (is_busy) {
    const absl::Status removal = RemoveFromHost(client, old_attachment);
    if (!removal.ok() && !absl::IsUnavailable(removal)) return make_unmoved_error(removal);
    status = SendAttachment(client, destination);
  } else if (!status.ok() && !MayTakeEffectLater(status)) {
    return make_unmoved_error(status);
  }
  if (status.ok()) status = WaitForAcceptance(client, token);
  if (absl::IsAborted(status)) {
    RemoveFromHost(client, token).IgnoreError();  // The shards refuse it in any case.
    return status;
  }
  if (!status.ok()) {
    const absl::StatusOr<HostId> host = RollBackMove(
        client, recorder, source.config, is_busy || token.host == old_attachment.host, token);
    const std::string outcome =
        !host.ok()
            ? std::string(host.status().message())
            : fmt::format("the VM {} on {}", *host == old_attachment.host ? "stays" : "is now",
                          ToString(*host));
    return MakeError(status.code(), "{}; {}", std::string(status.message()), outcome);
  }
  // The shards refuse the old attachment from now on, and `vm refresh` removes it if this fails.
  const bool may_remain_on_source =
      token.host != old_attachment.host && !RemoveFromHost(client, old_attachment).ok();
  // The first access to etcd, so that the VM does not wait for it.
  if (is_transferring && !may_remain_on_source) {
    FinishFlowTransfer(client, recorder, old_attachment, token).IgnoreError();
  }
  const bool is_retained =
      may_remain_on_source || MayHaveUnsavedRemoval(client, {ToString(old_attachment.host)});
  return CommitReplacement(client, recorder, token, old_attachment, is_retained);
}

absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  RETURN_IF_ERROR(CheckGatewayKeys(client, keys));
  recorder.CheckForLostData();  // A new record would replace a detach that only the shards have.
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
