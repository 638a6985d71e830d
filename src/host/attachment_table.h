#pragma once

#include <map>
#include <optional>
#include <vector>

#include "base/node_core.h"
#include "host/host_config.h"
#include "host/host_status.h"
#include "host/vm_limiter.h"
#include "tunnel/attachment_token.h"

namespace shardnat::host {

struct AttachedVm {
  tunnel::AttachmentToken token;
  AttachmentState state = AttachmentState::kPending;
  std::optional<tunnel::AttachmentKeys> keys;  // Unless `state` is kRejected or kNeedsRefresh.
  // Shards deliver under the attachment before `token` until they have learned of the new one.
  tunnel::AttachmentToken previous_token;
  std::optional<tunnel::AttachmentKeys> previous_keys;
  VmLimiter limiter;

  // Returns null if `id` names neither attachment.
  const tunnel::AttachmentKeys* FindKeys(const tunnel::AttachmentId& id) const;
};

// The VMs of a host, with their keys and states.
class AttachmentTable {
 public:
  // `endpoint` is the one on which the host listens. `events` must outlive the table.
  AttachmentTable(const HostConfig& config, Endpoint endpoint, EventSink& events);

  absl::Status AttachVm(const tunnel::AttachmentToken& token);
  absl::Status DetachVm(VmId vm);
  void SetHostKeys(wire::KeyRing host_keys);
  const wire::KeyRing& host_keys() const { return host_keys_; }
  // Takes a shard's answer to a hello for the attachment `id`.
  void RecordVerdict(const tunnel::AttachmentId& id, bool is_accepted);

  // Both return null if there is no such VM.
  AttachedVm* FindVm(VmId vm);
  // The first VM after `vm`, in circular order, that has keys.
  const AttachedVm* FindNextVmWithKeys(VmId vm) const;
  const std::map<VmId, AttachedVm>& vms() const { return vms_; }

 private:
  static constexpr size_t kMaxVmCount = 16'384;

  void UnwrapKeys(AttachedVm& vm);

  const HostId id_;
  const Endpoint endpoint_;
  const VmLimits limits_;
  EventSink& events_;
  wire::KeyRing host_keys_;
  std::map<VmId, AttachedVm> vms_;
};

}  // namespace shardnat::host
