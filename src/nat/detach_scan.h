#pragma once

#include "absl/container/flat_hash_set.h"
#include "absl/functional/function_ref.h"
#include "nat/session_store.h"

namespace shardnat::nat {

// Finds the sessions of detached VMs in paced passes over a table. One pass serves all VMs that
// were queued before its start.
class DetachScan {
 public:
  // `store` must outlive the scan.
  explicit DetachScan(const SessionStore& store) : store_(store) {}

  void QueueVm(VmId vm) {
    if (store_.CountSessions(vm) > 0) queued_vms_.insert(vm);
  }
  // Passes a bounded number of those VMs' sessions to `visit`, which must erase none. Returns the
  // time of the next call.
  Time Poll(Time now, absl::FunctionRef<void(Session&)> visit);

 private:
  const SessionStore& store_;
  absl::flat_hash_set<VmId> queued_vms_;
  absl::flat_hash_set<VmId> scanned_vms_;  // Empty between passes.
  SessionId next_id_ = 0;
  Time next_step_time_ = Time::min();
};

}  // namespace shardnat::nat
