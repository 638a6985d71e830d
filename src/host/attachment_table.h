#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/node_core.h"
#include "host/flow_store.h"
#include "host/host_config.h"
#include "host/host_status.h"
#include "tunnel/attachment_token.h"

namespace shardnat::host {

struct AttachedVm {
  tunnel::AttachmentToken token;
  AttachmentState state = AttachmentState::kPending;
  std::optional<tunnel::AttachmentKeys> keys;  // Unless `state` is kRejected or kNeedsRefresh.
  // Shards deliver under the attachment before `token` until they have learned of the new one.
  tunnel::AttachmentToken previous_token;
  std::optional<tunnel::AttachmentKeys> previous_keys;
  VmSlot slot = kNoVmSlot;
  SliceId home_group = tunnel::kAnySlice;  // See VmSettings.

  AttachmentKey GetKey() const { return MakeAttachmentKey(token.vm, token.move_counter); }
  // Returns null if `id` names neither attachment.
  const tunnel::AttachmentKeys* FindKeys(const tunnel::AttachmentId& id) const;
};

// The VMs of a host, with their keys and states. It writes their VmEntry.
class AttachmentTable {
 public:
  // `endpoint` is the one on which the host listens. The references must outlive the table.
  AttachmentTable(const HostConfig& config, Endpoint endpoint, HostTables& tables, FlowStore& flows,
                  EventSink& events);

  absl::Status AttachVm(const tunnel::AttachmentToken& token);
  absl::Status DetachVm(VmId vm);
  // Detaches the VMs that an earlier agent has left in the tables, and that were not attached
  // again.
  void DetachInheritedVms();
  void SetHostKeys(wire::KeyRing host_keys);
  const wire::KeyRing& host_keys() const { return host_keys_; }
  // Takes a shard's answer to a hello for the attachment `id`.
  void RecordVerdict(const tunnel::AttachmentId& id, bool is_accepted);
  // `vm` must be attached.
  void SetHomeGroup(VmId vm, SliceId group);

  // Both return null if there is no such VM.
  AttachedVm* FindVm(VmId vm);
  // The first VM after `vm`, in circular order, that has keys.
  const AttachedVm* FindNextVmWithKeys(VmId vm) const;
  const std::map<VmId, AttachedVm>& vms() const { return vms_; }

 private:
  // Returns kNoVmSlot if the VM has none and no candidate is free.
  VmSlot FindOrTakeSlot(VmId vm);
  void FreeSlot(VmEntry& entry);
  void UnwrapKeys(AttachedVm& vm);
  void WriteSettings(const AttachedVm& vm);

  const HostId id_;
  const Endpoint endpoint_;
  HostTables& tables_;
  FlowStore& flows_;
  EventSink& events_;
  wire::KeyRing host_keys_;
  std::map<VmId, AttachedVm> vms_;
};

}  // namespace shardnat::host
