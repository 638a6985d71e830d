#pragma once

#include <deque>

#include "absl/container/btree_map.h"
#include "absl/container/btree_set.h"
#include "absl/container/flat_hash_map.h"
#include "absl/container/inlined_vector.h"
#include "router/router_status.h"
#include "wire/link.h"

namespace shardnat::router {

// A VM whose host links to this router worker.
struct LocalVm {
  wire::Link* host = nullptr;  // May be down.
  TenantId tenant{};
  Ipv4Address inside_address;
  uint32_t move_counter = 0;
  uint64_t log_sequence = 0;
};

// A VM whose host links to other router workers.
struct RemoteVm {
  uint32_t move_counter = 0;
  // The one that reported the VM last comes first.
  absl::InlinedVector<wire::RouterWorkerId, 8> routers;
};

// One change to a router worker's local VMs.
struct DirectoryRecord {
  VmId vm{};
  uint32_t move_counter = 0;
  uint32_t is_attached = 0;
};

// Locates every VM of the cluster. Each router worker keeps a compacted log of its local VMs, and
// follows the logs of all others.
class VmDirectory {
 public:
  using Log = absl::btree_map<uint64_t, DirectoryRecord>;  // By sequence number, from 1.

  // The Find methods return null for an unknown VM. The pointer is valid until the next change.
  const LocalVm* FindLocalVm(VmId vm) const {
    const auto entry = local_vms_.find(vm);
    return entry == local_vms_.end() ? nullptr : &entry->second;
  }
  const RemoteVm* FindRemoteVm(VmId vm) const;
  void PrefetchLocalVm(VmId vm) const { local_vms_.prefetch(vm); }
  size_t GetLocalVmCount() const { return local_vms_.size(); }
  size_t GetRemoteVmCount() const { return remote_vms_.size(); }
  // Scans all local VMs. The order of the result is unspecified.
  std::vector<AttachmentStatus> ListAttachments(TenantId tenant, Ipv4Address inside_address) const;

  // Does nothing if an attachment of the VM with a greater move counter is known.
  void AddLocalVm(VmId vm, LocalVm local);
  // Does nothing unless the VM is attached to `host`.
  void RemoveLocalVm(VmId vm, const wire::Link& host);
  // Applies the next record of the log of `router`.
  void ApplyRemoteRecord(wire::RouterWorkerId router, const DirectoryRecord& record);

  const Log& GetLog() const { return log_; }
  uint64_t GetLastSequence() const { return last_sequence_; }
  // Returns the hosts from which a VM has been removed since the last call.
  absl::btree_set<wire::PeerId> TakeHostsToNotify() { return std::exchange(hosts_to_notify_, {}); }

 private:
  absl::flat_hash_map<VmId, LocalVm> local_vms_;
  // A tree, because growing a hash table of every VM would stall the worker.
  absl::btree_map<VmId, RemoteVm> remote_vms_;
  Log log_;
  uint64_t last_sequence_ = 0;
  std::deque<uint64_t> removal_sequences_;
  absl::btree_set<wire::PeerId> hosts_to_notify_;
};

}  // namespace shardnat::router
