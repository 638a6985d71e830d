#include "operations/vm_attach.h"

#include <ctime>
#include <thread>

#include "absl/time/clock.h"
#include "base/status.h"
#include "operations/flow_transfer.h"
#include "operations/signing_key.h"
#include "operations/vm_reservations.h"
#include "os/polling.h"

namespace shardnat::operations {
namespace {

using host::AttachmentState;
using store::VmRecord;

constexpr int kMaxAttachAttemptCount = 4;
// A move waits this long for an agent that restarts, and then does without its flow entries.
constexpr Duration kSourceTimeout = 3s;

absl::Status CheckHostLacksVm(OperatorClient& client, const wire::Attachment& attachment) {
  const auto vms = FetchHostVms(client, attachment.host);
  if (vms.ok() && !VmList{*vms}.FindVm(attachment.vm).ok()) return absl::OkStatus();
  return MakeFailedPrecondition(
      "VM {} may still be attached to {}, which did not answer; --force ends its sessions anyway",
      ToNumber(attachment.vm), ToString(attachment.host));
}

// One attempt of AttachVm().
class Attach {
 public:
  Attach(OperatorClient& client, const config::VmConfig& vm, const AttachOptions& options)
      : client_(client), vm_(vm), options_(options) {}

  absl::StatusOr<bool> Run() {
    RETURN_IF_ERROR(InspectHost());
    ASSIGN_OR_RETURN(key_, SelectSigningKey(client_, {vm_.attachment.host}));
    RETURN_IF_ERROR(ClaimRecord());
    if (const std::optional<tunnel::AttachmentToken> pending = FetchPendingAttachment()) {
      is_outdated_ = true;
      RETURN_IF_ERROR(FinishPendingMove(client_, recorder_, record_, *pending, added_.host));
      RETURN_IF_ERROR(recorder_.GetError());
      return absl::AbortedError("other commands keep moving the VM");
    }
    RETURN_IF_ERROR(is_new_ ? InstallFirstAttachment() : ReplaceAttachment());
    return is_new_;
  }

  // Whether the VM has changed since Run() inspected it, so that another attempt can succeed.
  bool IsOutdated() const { return is_outdated_; }

 private:
  // It comes before the write to etcd, so a silent host leaves no record, and no record supersedes
  // a VM that only the host's configuration has. Removes the superseded attachments that conflict.
  absl::Status InspectHost() {
    const Duration request_timeout = std::min(options_.host_timeout, admin::Request().timeout);
    HostAttachments host;
    RETURN_IF_ERROR(os::RetryWhileUnavailable(options_.host_timeout, kHostRetryInterval, [&] {
      ASSIGN_OR_RETURN(
          host, FetchHostAttachments(client_, vm_.attachment.host, request_timeout, &connection_));
      return absl::OkStatus();
    }));
    endpoint_ = host.endpoint;
    for (const AttachedVm& vm : host.list.vms) {
      const VmRecord existing = MakeVmRecord(vm.config.attachment);
      const bool is_same_vm = existing.id == added_.id;
      if (existing.host != added_.host) continue;  // A host is not trusted.
      const bool is_same_device = vm.config.device.location() == vm_.device.location();
      if (!is_same_vm && !existing.SharesAddressWith(added_) && !is_same_device) continue;
      const std::optional<VmRecord> record = recorder_.ReadRecord(existing.id);
      if (vm.IsSuperseded(record ? &*record : nullptr)) {
        // The shards refuse it in any case.
        const auto action = is_same_device ? DeviceAction::kKeep : DeviceAction::kDelete;
        RemoveFromHost(client_, vm.config.attachment, action).IgnoreError();
        continue;
      }
      RETURN_IF_ERROR(CheckSameIdentity(existing, added_));
      ASSIGN_OR_RETURN(const wire::KeyRing keys, ReadClusterKeys(client_.GetConfig()));
      if (is_same_vm && CheckSignature(keys, vm.config.attachment).ok()) present_ = vm;
    }
    return absl::OkStatus();
  }

  // Returns the attachment of the record's pending move, if its host has that and this command
  // has to finish the move.
  std::optional<tunnel::AttachmentToken> FetchPendingAttachment() {
    if (!record_.HasPendingMove()) return std::nullopt;
    const auto vms = FetchHostVms(client_, record_.pending_host);
    const absl::StatusOr<AttachedVm> vm = vms.ok() ? VmList{*vms}.FindVm(added_.id) : vms.status();
    const absl::StatusOr<wire::KeyRing> keys = ReadClusterKeys(client_.GetConfig());
    const bool is_installed = vm.ok() && IsPendingMove(record_, vm->config.attachment) &&
                              !vm->IsSuperseded(nullptr) && keys.ok() &&
                              CheckSignature(*keys, vm->config.attachment).ok();
    const bool must_finish = is_installed && (record_.pending_host == added_.host ||
                                              HasMoveTakenEffect(client_, record_, *vm));
    return must_finish ? std::optional(vm->config.attachment) : std::nullopt;
  }

  absl::Status Install(const config::VmConfig& vm,
                       const tunnel::AttachmentToken* replaced = nullptr) {
    return InstallAttachment(client_, vm, options_.host_timeout, replaced, &connection_);
  }

  tunnel::AttachmentToken IssueToken(uint32_t superseded_move_counter,
                                     VmRecorder* recorder = nullptr) const {
    wire::Attachment attachment = vm_.attachment;
    attachment.move_counter = superseded_move_counter;
    return IssueAttachment(key_, attachment, endpoint_, recorder);
  }

  // Unless the VM has an attached record, writes one and reserves its address. Sets `record_`.
  absl::Status ClaimRecord() {
    const auto plan = [&](etcd::KeyReader& reader) -> absl::StatusOr<store::Transaction> {
      const VmRecord* current = ReadVmRecord(reader, added_.id);
      if (current != nullptr && !current->is_detached) {
        is_new_ = is_new_ && reader.MayHaveWritten() && current->host == token_.host &&
                  current->move_counter == token_.move_counter;
        RETURN_IF_ERROR(CheckSameIdentity(*current, added_));
        return store::Transaction();
      }
      RETURN_IF_ERROR(CheckAddressIsFree(reader, added_));
      if (ReadDeletedHost(client_, reader, added_.host) != nullptr) {
        return MakeFailedPrecondition("{} has just been deleted", ToString(added_.host));
      }
      if (present_ && present_->IsSuperseded(current)) present_.reset();
      is_new_ = !present_;
      token_ = present_ ? present_->config.attachment
                        : IssueToken(current != nullptr ? current->move_counter : 0);
      VmRecord record = MakeVmRecord(token_);
      record.write_time_us = absl::ToUnixMicros(absl::Now());
      record.is_retained = current != nullptr && current->is_retained;
      return PlanRecordAndReservation(reader, record);
    };
    ASSIGN_OR_RETURN(const auto state, ApplyAddressClaim(client_, plan));
    record_ = *FindVmRecord(state->vms, added_.id);
    return absl::OkStatus();
  }

  // Frees the address after a failure, unless the host may have the attachment or another command
  // has changed the record.
  absl::Status InstallFirstAttachment() {
    absl::Status status = Install({token_, vm_.device});
    if (status.ok()) return UpdateSigningKey(client_, recorder_, {token_, vm_.device});
    if (absl::IsAborted(status))
      RemoveFromHost(client_, token_, DeviceAction::kDelete).IgnoreError();
    if (!CheckHostLacksVm(client_, token_).ok()) return status;
    const bool may_be_on_host =
        absl::IsDeadlineExceeded(status) || MayHaveUnsavedRemoval(client_, {ToString(token_.host)});
    if (recorder_.ReadRecord(token_.vm) == record_) {
      recorder_.RecordDetach(token_, record_.is_retained || may_be_on_host);
    }
    return status;
  }

  // The VM has its address already. The record follows the host, so a failure leaves the VM as it
  // was.
  absl::Status ReplaceAttachment() {
    const bool changes_host = record_.host != added_.host;
    if (changes_host) {
      absl::StatusOr<HostAttachments> other;
      os::RetryWhileUnavailable(options_.may_move ? kSourceTimeout : 0s, kHostRetryInterval, [&] {
        other = FetchHostAttachments(client_, record_.host, admin::Request().timeout);
        return other.status();
      }).IgnoreError();
      const absl::StatusOr<AttachedVm> source =
          other.ok() ? other->list.FindVm(added_.id) : other.status();
      if (source.ok() && !source->IsSuperseded(&record_)) return Move(*source);
    }
    uint32_t move_counter = record_.move_counter;
    if (present_) move_counter = std::max(move_counter, present_->config.attachment.move_counter);
    const bool is_repetition =
        present_ && !changes_host && !record_.HasPendingMove() &&
        present_->config.device == vm_.device &&
        MakeVmRecord(present_->config.attachment).host_endpoint == endpoint_ &&
        present_->config.attachment.move_counter == record_.move_counter &&
        !present_->HasState(AttachmentState::kNeedsRefresh);
    if (is_repetition) {
      // With the same attachment, the host only creates a device that has been deleted.
      absl::Status status = Install(present_->config, &present_->config.attachment);
      is_outdated_ = absl::IsAborted(status);
      return status;
    }
    const tunnel::AttachmentToken token = IssueToken(move_counter, &recorder_);
    RETURN_IF_ERROR(recorder_.GetError());
    std::optional<FlowTransfer> transfer;
    if (present_ && present_->HasState(AttachmentState::kAccepted)) {
      transfer.emplace(client_, present_->config.attachment, token);
    }
    if (absl::Status status = Install({token, vm_.device}); !status.ok()) {
      if (!MayTakeEffectLater(status)) recorder_.CancelPendingMove(token);
      return status;
    }
    const absl::Status transfer_status = transfer ? transfer->Finish(recorder_) : absl::OkStatus();
    RETURN_IF_ERROR(
        CommitReplacement(client_, recorder_, token, ToAttachment(record_), changes_host));
    RemovePendingAttachment(client_, record_, token);
    RETURN_IF_ERROR(UpdateSigningKey(client_, recorder_, {token, vm_.device}));
    RETURN_IF_ERROR(transfer_status);
    return recorder_.GetError();
  }

  absl::Status Move(const AttachedVm& source) {
    const VmRecord existing = MakeVmRecord(source.config.attachment);
    if (!options_.may_move) return MakeConflictError(existing);
    RETURN_IF_ERROR(CheckSameIdentity(existing, added_));
    config::VmConfig destination{source.config.attachment, vm_.device};
    destination.attachment.host = added_.host;
    RETURN_IF_ERROR(MoveVm(client_, recorder_, source, destination, /*requires_store=*/true));
    return recorder_.GetError();
  }

  OperatorClient& client_;
  const config::VmConfig& vm_;
  const AttachOptions& options_;
  const VmRecord added_ = MakeVmRecord(vm_.attachment);
  VmRecorder recorder_{client_};
  admin::SharedConnection connection_;
  wire::Key key_{};
  Endpoint endpoint_;
  std::optional<AttachedVm> present_;  // The VM's attachment that the host has already.
  bool is_new_ = false;                // Whether `record_` is that of `token_`, which no host has.
  bool is_outdated_ = false;
  tunnel::AttachmentToken token_;
  VmRecord record_;
};

// The attachments of a VM, as far as the hosts that were asked have answered.
struct Search {
  VmList list;
  bool has_asked_all_hosts = false;
  bool is_conclusive = false;  // No other host can have an attachment of the VM.
};

Search SearchHosts(OperatorClient& client, VmId vm, const std::optional<VmRecord>& record,
                   bool may_ask_all_hosts) {
  Search search;
  if (record && !record->is_detached) {
    const auto vms = FetchHostVms(client, record->host);
    if (vms.ok()) search.list.vms = *vms;
    const absl::StatusOr<AttachedVm> found = search.list.FindVm(vm);
    search.is_conclusive = !record->is_retained && found.ok() && !found->IsSuperseded(&*record);
    if (record->HasPendingMove() && record->pending_host != record->host) {
      const auto moved_vms = FetchHostVms(client, record->pending_host);
      if (moved_vms.ok()) std::ranges::copy(*moved_vms, std::back_inserter(search.list.vms));
      search.is_conclusive = false;
    }
  }
  if (search.is_conclusive || !may_ask_all_hosts) return search;
  VmList list = ListVms(client);
  const bool have_all_answered = list.HaveAllHostsAnswered();
  return {std::move(list), /*has_asked_all_hosts=*/true, have_all_answered};
}

}  // namespace

absl::StatusOr<bool> AttachVm(OperatorClient& client, const config::VmConfig& vm,
                              const AttachOptions& options) {
  absl::Status transfer_status;  // Of a move that another command began.
  for (int attempt_count = 1;; ++attempt_count) {
    Attach attach(client, vm, options);
    absl::StatusOr<bool> is_new = attach.Run();
    const bool has_lost_flows = absl::IsDataLoss(is_new.status());
    if (is_new.ok()) RETURN_IF_ERROR(transfer_status);
    if (!attach.IsOutdated() || attempt_count == kMaxAttachAttemptCount ||
        !(has_lost_flows || absl::IsAborted(is_new.status()))) {
      return is_new;
    }
    if (has_lost_flows) transfer_status = is_new.status();
  }
}

absl::StatusOr<wire::Attachment> DetachVm(OperatorClient& client, VmId vm,
                                          const DetachOptions& options) {
  const bool is_forced = options.is_forced;
  // A VM leaves its host also without etcd, so the search does not wait long for the record.
  VmRecorder locator(client, options.may_search_hosts ? kStatusTimeout : 5s);
  std::optional<VmRecord> record = locator.ReadRecord(vm);
  if (!options.may_search_hosts) RETURN_IF_ERROR(locator.GetError());
  const Search search = SearchHosts(client, vm, record, options.may_search_hosts);
  const absl::StatusOr<AttachedVm> found = search.list.FindVm(vm);
  wire::Attachment attachment{vm};
  if (found.ok()) attachment = found->config.attachment;
  bool may_remain_on_host = !search.is_conclusive;
  std::vector<std::string> former_hosts;
  for (const AttachedVm& entry : search.list.vms) {
    if (entry.config.attachment.vm != vm) continue;
    former_hosts.push_back(ToString(entry.config.attachment.host));
    if (!locator.GetError().ok() && !entry.IsSuperseded(nullptr)) {
      CloseFlows(client, entry.config.attachment);
    }
    const absl::Status status =
        RemoveFromHost(client, entry.config.attachment, DeviceAction::kDelete);
    if (!is_forced) RETURN_IF_ERROR(status);
    may_remain_on_host |= !status.ok();
  }

  VmRecorder recorder(client);
  record = recorder.ReadRecord(vm);
  if (record && (!found.ok() || record->move_counter > attachment.move_counter)) {
    attachment = ToAttachment(*record);
    if (!is_forced && !record->is_detached) RETURN_IF_ERROR(CheckHostLacksVm(client, attachment));
  }
  const bool is_attached = found.ok() || (record && !record->is_detached);
  if (!is_attached && !(is_forced && options.may_search_hosts) && recorder.GetError().ok()) {
    return found.status();
  }
  // Unless forced, the host of the last attachment has confirmed that it lacks the VM.
  bool is_retained = is_forced ? may_remain_on_host || !found.ok()
                               : may_remain_on_host && record && record->is_retained;
  if (record && record->is_retained && search.has_asked_all_hosts) {
    former_hosts = client.ListNodes("host-");  // The record does not name the earlier host.
  } else if (record && !found.ok()) {
    former_hosts = {ToString(record->host)};
  }
  // The request of a pending move may yet reach its host.
  is_retained |=
      record && record->HasPendingMove() && record->pending_move_counter > attachment.move_counter;
  is_retained = is_retained || MayHaveUnsavedRemoval(client, former_hosts);
  wire::Attachment ended = attachment;
  // A host that has not answered may have an unrecorded attachment, such as that of an interrupted
  // move. One that `vm sign` issues after this detach has at least the current time.
  if (may_remain_on_host || is_retained || !search.has_asked_all_hosts) {
    // The attachment that no host has listed may date from the current second.
    if (is_forced && !found.ok()) std::this_thread::sleep_for(1s);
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

}  // namespace shardnat::operations
