#include "operations/vm_actions.h"

#include <fmt/format.h>

#include <cerrno>
#include <ctime>
#include <system_error>

#include "base/status.h"
#include "operations/flow_transfer.h"
#include "operations/signing_key.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

using host::AttachmentState;

absl::StatusOr<Endpoint> WaitForHostEndpoint(OperatorClient& client, HostId host) {
  Endpoint endpoint;
  RETURN_IF_ERROR(os::RetryWhileUnavailable(kHostTimeout, kHostRetryInterval, [&] {
    ASSIGN_OR_RETURN(endpoint, FetchHostEndpoint(client, host));
    return absl::OkStatus();
  }));
  return endpoint;
}

// EBUSY shares its status code with other causes, such as a missing state_directory.
bool IsDeviceBusy(const absl::Status& status) {
  return std::string(status.message()).ends_with(std::generic_category().message(EBUSY));
}

absl::Status MakeSupersededError(VmId vm) {
  return MakeFailedPrecondition(
      "no reachable host has a current attachment of VM {}; run `shardnat vm attach`",
      ToNumber(vm));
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
  std::optional<FlowTransfer> transfer;
  if (!may_failed_remain) transfer.emplace(client, vm.attachment, token);
  RETURN_IF_ERROR(InstallAttachment(client, {token, vm.device}, kHostTimeout,
                                    is_on_host ? &vm.attachment : nullptr));
  if (transfer) transfer->Finish(recorder, &failed).IgnoreError();  // The move fails in any case.
  RETURN_IF_ERROR(CommitReplacement(
      client, recorder, token, vm.attachment,
      may_failed_remain || MayHaveUnsavedRemoval(client, {ToString(failed.host)})));
  return UpdateSigningKey(client, recorder, {token, vm.device});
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
  absl::Status transfer_status;
  if (token != old_token) {
    RETURN_IF_ERROR(CheckNewestKey(client, keys, {&host, 1}));
    std::optional<FlowTransfer> transfer;
    if (token.move_counter != old_token.move_counter) transfer.emplace(client, old_token, token);
    RETURN_IF_ERROR(SendAttachment(client, {token, vm.config.device}, &old_token));
    if (transfer) transfer_status = transfer->Finish(recorder);
  }
  // The move's own command would skip the connections once the destination is recorded.
  if (record != nullptr && IsPendingMove(*record, token)) {
    return FinishPendingMove(client, recorder, *record, token, token.host);
  }
  if (!vm.HasState(AttachmentState::kNoDevice)) RETURN_IF_ERROR(WaitForAcceptance(client, token));
  store::VmRecord expected_record = MakeVmRecord(token);
  if (record != nullptr) {
    expected_record.write_time_us = record->write_time_us;
    expected_record.is_retained = record->is_retained;
    expected_record.pending_host = record->pending_host;
    expected_record.pending_move_counter = record->pending_move_counter;
  }
  if (record == nullptr || *record != expected_record) {
    RETURN_IF_ERROR(CommitReplacement(client, recorder, token, old_token, /*is_retained=*/false));
  }
  return transfer_status;
}

}  // namespace

bool MayTakeEffectLater(const absl::Status& status) {
  return absl::IsUnavailable(status) || absl::IsDeadlineExceeded(status);
}

absl::Status CheckSignature(const wire::KeyRing& keys, const wire::Attachment& attachment) {
  if (wire::VerifyAttachment(keys, attachment)) return absl::OkStatus();
  return MakeFailedPrecondition("no key in cluster_key_file signed the attachment of VM {}",
                                ToNumber(attachment.vm));
}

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

tunnel::AttachmentToken IssueAttachment(const wire::Key& key, wire::Attachment attachment,
                                        Endpoint host_endpoint, VmRecorder* recorder) {
  attachment.move_counter =
      std::max(attachment.move_counter + 1, static_cast<uint32_t>(std::time(nullptr)));
  if (recorder != nullptr) attachment = recorder->RecordPendingMove(attachment);
  return tunnel::IssueToken(key, attachment, host_endpoint);
}

bool HasMoveTakenEffect(OperatorClient& client, const store::VmRecord& record,
                        const AttachedVm& pending) {
  if (pending.HasState(AttachmentState::kAccepted)) return true;
  const auto vms = FetchHostVms(client, record.host);
  if (!vms.ok()) return false;
  const absl::StatusOr<AttachedVm> source = VmList{*vms}.FindVm(record.id);
  return !source.ok() || source->IsSuperseded(&record) ||
         IsPendingMove(record, source->config.attachment);
}

void RemovePendingAttachment(OperatorClient& client, const store::VmRecord& record,
                             const wire::Attachment& current) {
  if (!record.HasPendingMove() || record.pending_host == current.host ||
      record.pending_move_counter >= current.move_counter) {
    return;
  }
  wire::Attachment pending = ToAttachment(record);
  pending.host = record.pending_host;
  pending.move_counter = record.pending_move_counter;
  RemoveFromHost(client, pending).IgnoreError();  // The shards refuse it in any case.
}

absl::Status FinishPendingMove(OperatorClient& client, VmRecorder& recorder,
                               const store::VmRecord& record, const tunnel::AttachmentToken& token,
                               HostId next_host) {
  if (next_host == token.host) RETURN_IF_ERROR(WaitForAcceptance(client, token));
  const wire::Attachment source = ToAttachment(record);
  const auto device_action = next_host == source.host ? DeviceAction::kKeep : DeviceAction::kDelete;
  // Like any attach, it does without the flow entries of a host that is down.
  const bool has_source_ended = RemoveFromHost(client, source, device_action).ok();
  absl::Status transfer_status;
  if (has_source_ended) {
    FlowTransfer transfer(client, source, token);
    if (!transfer.Finish(recorder).ok()) transfer_status = transfer.MakeLossError(next_host);
  }
  const bool is_retained =
      !has_source_ended || MayHaveUnsavedRemoval(client, {ToString(source.host)});
  RETURN_IF_ERROR(CommitReplacement(client, recorder, token, source, is_retained));
  return transfer_status;
}

absl::StatusOr<AttachedVm> FindCurrentAttachment(OperatorClient& client, VmId vm) {
  const VmList list = ListVms(client, kStatusTimeout);
  absl::StatusOr<AttachedVm> found = list.FindVm(vm);
  if (list.unreachable_hosts.empty() &&
      (!found.ok() || found->HasState(AttachmentState::kAccepted))) {
    return found;
  }
  const std::optional<store::VmRecord> record = VmRecorder(client, kStatusTimeout).ReadRecord(vm);
  if (found.ok() && record && IsPendingMove(*record, found->config.attachment) &&
      !HasMoveTakenEffect(client, *record, *found)) {
    for (const AttachedVm& source : list.vms) {
      const wire::Attachment& attachment = source.config.attachment;
      if (attachment.vm == vm && attachment.host == record->host) return source;
    }
  }
  if (list.unreachable_hosts.empty()) return found;
  // A host that is cut from the routers still lists an ended attachment as accepted.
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
                    config::VmConfig destination, bool requires_store) {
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
  VmRecorder optional_recorder(client, kStatusTimeout);
  VmRecorder& first_recorder = requires_store ? recorder : optional_recorder;
  absl::Status transfer_status;
  const std::optional<store::VmRecord> record = first_recorder.ReadRecord(token.vm);
  if (record && IsPendingMove(*record, old_attachment) &&
      (token.host == old_attachment.host || HasMoveTakenEffect(client, *record, source))) {
    transfer_status =
        FinishPendingMove(client, recorder, *record, source.config.attachment, token.host);
    if (!absl::IsDataLoss(transfer_status)) RETURN_IF_ERROR(transfer_status);
  }
  token = IssueAttachment(key, token, *endpoint, &first_recorder);
  if (requires_store && !recorder.GetError().ok()) return make_unmoved_error(recorder.GetError());

  FlowTransfer transfer(client, old_attachment, token);
  absl::Status status = SendAttachment(client, destination);
  // Two agents on one machine cannot open the same device.
  const bool is_busy = IsDeviceBusy(status);
  if (is_busy) {
    const absl::Status removal = RemoveFromHost(client, old_attachment);
    if (!removal.ok() && !absl::IsUnavailable(removal)) return make_unmoved_error(removal);
    status = SendAttachment(client, destination);
  } else if (!status.ok() && !MayTakeEffectLater(status)) {
    first_recorder.CancelPendingMove(token);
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
  const bool may_remain_on_source = token.host != old_attachment.host && !transfer.RemoveSource();
  transfer_status.Update(transfer.Finish(recorder));
  const bool is_retained =
      may_remain_on_source || MayHaveUnsavedRemoval(client, {ToString(old_attachment.host)});
  RETURN_IF_ERROR(CommitReplacement(client, recorder, token, old_attachment, is_retained));
  if (record && !IsPendingMove(*record, old_attachment)) {
    RemovePendingAttachment(client, *record, token);
  }
  RETURN_IF_ERROR(UpdateSigningKey(client, recorder, destination));
  return transfer_status;
}

absl::Status UpdateSigningKey(OperatorClient& client, VmRecorder& recorder,
                              const config::VmConfig& vm) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  if (wire::VerifyAttachment({keys.back()}, vm.attachment)) return absl::OkStatus();
  ASSIGN_OR_RETURN(const wire::Key key, SelectSigningKey(client, {vm.attachment.host}));
  if (key != keys.back()) return absl::OkStatus();
  const absl::Status status = RefreshAttachment(client, recorder, keys, {vm}, /*record=*/nullptr);
  return absl::IsAborted(status) ? absl::OkStatus() : status;
}

absl::StatusOr<size_t> RefreshAttachments(OperatorClient& client, VmRecorder& recorder) {
  ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client.GetConfig()));
  RETURN_IF_ERROR(CheckGatewayKeys(client, keys));
  recorder.CheckForLostData();  // A new record would replace a detach that only the shards have.
  const absl::Status listing_status = CheckAllHostsAreKnown(client);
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
                                    ? RemoveFromHost(client, attachment, DeviceAction::kDelete)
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
  if (!listing_status.ok()) {
    errors.emplace(listing_status.message());
  } else if (!recorder.GetError().ok()) {
    errors.insert(
        fmt::format("not recorded in etcd: {}", std::string(recorder.GetError().message())));
  }
  if (errors.empty()) return refreshed_count;
  return MakeError(absl::StatusCode::kUnavailable,
                   "{}; keep the old key until this command has succeeded",
                   fmt::join(errors, "; "));
}

}  // namespace shardnat::operations
