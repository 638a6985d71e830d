#include "host/attachment_table.h"

#include <utility>

#include "base/status.h"

namespace shardnat::host {

const tunnel::AttachmentKeys* AttachedVm::FindKeys(const tunnel::AttachmentId& id) const {
  if (keys && keys->id == id) return &*keys;
  return previous_keys && previous_keys->id == id ? &*previous_keys : nullptr;
}

AttachmentTable::AttachmentTable(const HostConfig& config, Endpoint endpoint, HostTables& tables,
                                 FlowStore& flows, EventSink& events)
    : id_(config.id),
      endpoint_(endpoint),
      tables_(tables),
      flows_(flows),
      events_(events),
      host_keys_(config.host_keys) {}

absl::Status AttachmentTable::AttachVm(const tunnel::AttachmentToken& token) {
  if (token.host != id_) {
    return MakeInvalidArgument("the attachment of VM {} is for {}, but this host is {}",
                               ToNumber(token.vm), ToString(token.host), ToString(id_));
  }
  const VmSlot slot =
      vms_.size() < kMaxVmCount || vms_.contains(token.vm) ? FindOrTakeSlot(token.vm) : kNoVmSlot;
  if (slot == kNoVmSlot) {
    return MakeFailedPrecondition("{} already has the maximum of {} VMs", ToString(id_),
                                  kMaxVmCount);
  }
  const auto [entry, is_new] = vms_.emplace(token.vm, AttachedVm{.slot = slot});
  AttachedVm& vm = entry->second;
  if (!is_new && vm.token == token) return absl::OkStatus();
  if (vm.token.tenant != token.tenant || vm.token.inside_address != token.inside_address) {
    vm.previous_token = {};
  } else if (vm.keys) {
    vm.previous_token = vm.token;
  }
  vm.token = token;
  vm.state = AttachmentState::kPending;
  UnwrapKeys(vm);
  WriteSettings(vm);
  return absl::OkStatus();
}

absl::Status AttachmentTable::DetachVm(VmId vm) {
  if (const auto node = vms_.extract(vm)) {
    FreeSlot(*tables_.GetEntry<VmEntry>(node.mapped().slot));
    return absl::OkStatus();
  }
  return MakeError(absl::StatusCode::kNotFound, "VM {} is not attached to {}", ToNumber(vm),
                   ToString(id_));
}

void AttachmentTable::DetachInheritedVms() {
  if (tables_.host().vm_count == vms_.size()) return;
  for (VmEntry& entry : tables_.GetEntries<VmEntry>()) {
    if (entry.is_used && !vms_.contains(entry.vm)) FreeSlot(entry);
  }
  tables_.host().vm_count = vms_.size();
}

void AttachmentTable::SetHostKeys(wire::KeyRing host_keys) {
  if (host_keys == host_keys_) return;
  host_keys_ = std::move(host_keys);
  for (auto& [id, vm] : vms_) {
    if (vm.state != AttachmentState::kRejected) UnwrapKeys(vm);
    WriteSettings(vm);
  }
}

void AttachmentTable::RecordVerdict(const tunnel::AttachmentId& id, bool is_accepted) {
  AttachedVm* vm = FindVm(id.vm);
  if (vm == nullptr || !vm->keys || vm->keys->id != id) return;
  // A rejection is final: a shard that accepts the attachment later has yet to see the newer one.
  vm->state = is_accepted ? AttachmentState::kAccepted : AttachmentState::kRejected;
  if (!is_accepted) vm->keys = vm->previous_keys = std::nullopt;
  WriteSettings(*vm);
}

void AttachmentTable::SetHomeGroup(VmId vm, SliceId group) {
  AttachedVm& attached = vms_.at(vm);
  if (std::exchange(attached.home_group, group) != group) WriteSettings(attached);
}

AttachedVm* AttachmentTable::FindVm(VmId vm) {
  const auto entry = vms_.find(vm);
  return entry == vms_.end() ? nullptr : &entry->second;
}

const AttachedVm* AttachmentTable::FindNextVmWithKeys(VmId vm) const {
  auto entry = vms_.upper_bound(vm);
  for (size_t count = 0; count < vms_.size(); ++count, ++entry) {
    if (entry == vms_.end()) entry = vms_.begin();
    if (entry->second.keys) return &entry->second;
  }
  return nullptr;
}

VmSlot AttachmentTable::FindOrTakeSlot(VmId vm) {
  if (const VmSlot slot = FindVmSlot(tables_, vm); slot != kNoVmSlot) return slot;
  for (uint32_t candidate = 0; candidate < kVmSlotCandidateCount; ++candidate) {
    const VmSlot slot = GetCandidateSlot(vm, candidate);
    VmEntry& entry = *tables_.GetEntry<VmEntry>(slot);
    if (entry.is_used) continue;
    entry = {.vm = vm};
    ++tables_.host().vm_count;
    tunnel::StoreShared(entry.is_used, true);
    return slot;
  }
  return kNoVmSlot;
}

void AttachmentTable::FreeSlot(VmEntry& entry) {
  tunnel::StoreShared(entry.is_used, false);
  tunnel::StoreShared(tables_.host().vm_count, tables_.host().vm_count - 1);
}

void AttachmentTable::WriteSettings(const AttachedVm& vm) {
  const auto make_key = [](const std::optional<tunnel::AttachmentKeys>& keys) {
    return keys ? VmKey{keys->id, keys->tunnel_key, true} : VmKey();
  };
  const VmSettings settings{make_key(vm.keys), make_key(vm.previous_keys), vm.token.inside_address,
                            flows_.GetAttachment(vm.GetKey()).share_index, vm.home_group};
  DoubleBuffered<VmSettings>& stored = tables_.GetEntry<VmEntry>(vm.slot)->settings;
  if (stored.Get() != settings) stored.Write([&](VmSettings& value) { value = settings; });
}

void AttachmentTable::UnwrapKeys(AttachedVm& vm) {
  vm.previous_keys = tunnel::UnwrapKeys(vm.previous_token, host_keys_);
  vm.keys = tunnel::UnwrapKeys(vm.token, host_keys_);
  if (vm.keys && vm.keys->id.GetHostEndpoint() == endpoint_) {
    if (vm.state == AttachmentState::kNeedsRefresh) vm.state = AttachmentState::kPending;
    return;
  }
  std::string cause = "has no tunnel key";
  if (vm.keys) {
    cause = fmt::format("is for {}, but listen is {}", ToString(vm.keys->id.GetHostEndpoint()),
                        ToString(endpoint_));
  } else if (vm.token.keys) {
    cause = "was issued with a key that is not in key_file";
  }
  vm.keys.reset();
  vm.state = AttachmentState::kNeedsRefresh;
  events_.ReportEvent({Event::Severity::kError, "vm_needs_refresh",
                       fmt::format("the attachment of VM {} {}, so its packets are dropped; run "
                                   "`shardnat vm refresh`",
                                   ToNumber(vm.token.vm), cause)});
}

}  // namespace shardnat::host
